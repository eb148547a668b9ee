#pragma once

#include <functional>
#include <memory>
#include <string>

#include "gateway/vhost_user/event_fd.h"
#include "gateway/vhost_user/message_socket.h"
#include "runtime/task.h"
#include "runtime/uring/uring_loop.h"

namespace petal::bench {

// QEMU's side of a vhost-user-blk connection with one queue and one memory region. Guest addresses
// and user addresses are both offsets in the memory file.
class VhostUserFrontEnd {
 public:
  struct Options {
    std::string socket_path;
    FileDescriptor memory_file;
    uint64_t memory_size = 0;
    uint16_t queue_size = 0;
    vhost_user::VringAddress ring_address;
    Callback on_interrupt;
  };

  VhostUserFrontEnd(UringLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  // Passes the result of the first connection attempt to `on_opened`. After a success, it
  // reconnects for ever.
  Task<> Run(std::function<void(Status)> on_opened);

  // These require the first connection.
  void Kick() { kick_->Signal(); }
  uint64_t GetDiskSize() const { return disk_size_; }
  bool IsReadOnly() const { return is_read_only_; }

 private:
  Status Connect();
  Task<Status> Negotiate();
  Status StartQueue();

  template <typename T>
  Status Send(vhost_user::Request request, const T& payload, const FileDescriptor* file = nullptr) {
    return vhost_user::SendMessage(socket_->GetSocket(), {request}, GetStructBytes(payload), file);
  }
  Task<StatusOr<vhost_user::Message>> Call(vhost_user::Request request, ByteSpan payload);
  Task<StatusOr<vhost_user::Message>> Receive();

  UringLoop& loop_;
  Options options_;
  uint64_t disk_size_ = 0;
  bool is_read_only_ = false;
  FileDescriptor inflight_file_;
  vhost_user::InflightDescription inflight_description_;
  std::function<void(StatusOr<vhost_user::Message>)> on_message_;
  std::unique_ptr<vhost_user::MessageSocket> socket_;
  std::unique_ptr<vhost_user::EventSender> kick_;
  std::unique_ptr<vhost_user::EventReceiver> call_;
};

}  // namespace petal::bench
