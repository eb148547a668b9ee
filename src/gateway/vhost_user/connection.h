#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "gateway/vhost_user/block_device.h"
#include "gateway/vhost_user/event_fd.h"
#include "gateway/vhost_user/inflight_region.h"
#include "gateway/vhost_user/message_socket.h"
#include "runtime/uring/uring_loop.h"

namespace petal::vhost_user {

// The back end of one vhost-user connection: it applies the front end's messages to a BlockDevice.
// An invalid message closes it.
//
// It offers no dirty logging, so QEMU refuses to migrate or save the VM, and starts no connection's
// queues during a migration. See journal/vhost-user-migration.md.
//
// It may be destroyed only if IsFinished(), or once the disk's callbacks have been dropped.
class Connection final : private BlockDevice::Delegate, private Requester {
 public:
  // Runs after the back end has closed the connection because of an error, which is Aborted if the
  // front end has closed it.
  using ErrorCallback = std::function<void(const Status&)>;

  Connection(UringLoop& loop, FileDescriptor socket, std::shared_ptr<Disk> disk,
             BufferPool& buffers, ErrorCallback on_error);

  // Tells the front end to read the configuration again, unless it has the disk's present size.
  void ReportSize();

  // Returns why the guest waits, and the remedy, if the cause is not the disk.
  Status CheckServing() const;

  // Releases the socket, the guest's memory and the disk.
  void Close();

  bool IsOpen() const { return disk_ != nullptr; }
  // Requires IsOpen().
  const FileDescriptor& GetSocket() const { return socket_->GetSocket(); }
  bool IsFinished() const { return disk_ == nullptr && device_.IsIdle(); }

  // See Gateway::SaveState. Defined in saved_device.cc. After an error, call Close.
  void SaveState(SavedFiles& files, pb::SavedVhostUserConnection& saved) const;
  Status RestoreState(const pb::SavedVhostUserConnection& saved, ReceivedFiles& files);
  void ResumeRestoredRequests() { device_.ResumeRestoredRequests(); }

 private:
  struct Queue {
    Virtqueue::Config config;
    bool is_enabled = false;
    std::unique_ptr<EventReceiver> kick;
    std::unique_ptr<EventSender> call;
  };

  void NotifyGuest(uint32_t queue_index) override;
  void OnQueueStopped(uint32_t queue_index, uint16_t next_available_index) override;

  State CheckOpenSince(Time time) override;

  void CloseOnError(const Status& status);
  Status HandleMessage(Message& message);
  // Returns Unimplemented for a message that has no reply of its own.
  Status AnswerQuery(Message& message);
  Status ApplySetting(Message& message);
  Status SendReply(Request request, ByteSpan payload, const FileDescriptor* file = nullptr);

  Status SendConfig(const Message& message);
  Status SendInflightFile(const Message& message);
  Status StopQueue(const Message& message);
  Status SetFeatures(const Message& message);
  Status SetMemoryTable(Message& message);
  Status SetInflightFile(Message& message);
  Status SetQueueState(const Message& message);
  Status SetQueueAddress(const Message& message);
  Status SetQueueEventFd(Message& message);

  StatusOr<Queue*> GetQueue(uint32_t index);
  void ReceiveKicks(Queue& queue, FileDescriptor file);
  StatusOr<std::optional<InflightTable>> FindInflightTable(const Virtqueue::Config& config) const;
  Status RestoreSharedMemory(const pb::SavedVhostUserConnection& saved, ReceivedFiles& files);
  // Does nothing unless the queue is stopped, enabled and has its kick descriptor.
  Status StartQueueIfReady(Queue& queue);

  UringLoop& loop_;
  const ErrorCallback on_error_;
  // Null once closed.
  std::shared_ptr<Disk> disk_;
  // Empty once the front end has initialized the connection or started a queue.
  std::optional<Time> silence_start_ = loop_.GetTime();
  uint64_t features_ = 0;
  uint64_t device_status_ = 0;
  GuestMemory memory_;
  std::optional<InflightRegion> inflight_region_;
  BlockDevice device_;
  std::map<uint32_t, Queue> queues_;
  // The loop's last event in which CheckOpenSince found the socket open.
  uint64_t open_event_number_ = 0;
  // The front end waits for the reply to GET_VRING_BASE.
  bool is_stopping_queue_ = false;
  // The disk's size at the last GET_CONFIG.
  std::optional<uint64_t> reported_size_;
  FileDescriptor back_end_channel_;
  std::unique_ptr<MessageSocket> socket_;
};

}  // namespace petal::vhost_user
