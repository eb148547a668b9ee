#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "gateway/vhost_user/block_request.h"
#include "gateway/vhost_user/guest_marks.h"
#include "runtime/buffer_pool.h"
#include "runtime/event_loop.h"
#include "runtime/object_pool.h"

namespace petal::vhost_user {

// Executes the virtio-blk requests of one guest's virtqueues on a Disk.
//
// The disk never sees guest memory. Write data is copied once, so that all replicas get the same
// bytes, and read data is copied at the completion, so that a closed device writes nothing.
//
// It may be destroyed only while IsIdle(), or once the disk's callbacks have been dropped.
class BlockDevice {
 public:
  // These run from the event loop.
  class Delegate {
   public:
    virtual void NotifyGuest(uint32_t queue_index) = 0;
    // Ends StopQueue. May call Close.
    virtual void OnQueueStopped(uint32_t queue_index, uint16_t next_available_index) = 0;
    // Requests have completed for a guest that seems paused, so the front end may save a base that
    // is behind the used index. No request is in progress. May call Close.
    virtual void OnBaseOutdated() = 0;

   protected:
    ~Delegate() = default;
  };

  // At either limit, further requests stay in their rings.
  struct Limits {
    size_t max_request_count = 256;
    size_t max_buffer_bytes = 16 * kMiB;
  };

  BlockDevice(EventLoop& loop, std::shared_ptr<Disk> disk, GuestMemory& memory, BufferPool& buffers,
              Delegate& delegate, Limits limits, Requester* requester = nullptr);

  // An invalid ring or descriptor chain fails the device: no queue takes further requests until all
  // have been stopped, as at a reset.
  // `guest_marks` is given only if the guest has not yet used this device in the present front end.
  void StartQueue(const Virtqueue::Config& config, std::optional<InflightTable> inflight,
                  GuestMarks* guest_marks = nullptr);
  // Why the device has failed, or OK. DataLoss means that the guest's memory may be incomplete.
  const Status& GetFailure() const { return failure_; }
  bool IsStarted(uint32_t queue_index) const { return queues_.contains(queue_index); }
  bool HasStartedQueues() const { return !queues_.empty(); }
  // As Virtqueue::HasSuspendedChains, for any queue.
  bool HasSuspendedChains() const;

  // Call it when a front end starts the device after a reconnection. QEMU does that even for a
  // paused VM, which it then saves without stopping the device. So until the guest shows that it
  // runs, the queues carry idle marks, and are polled.
  void WatchForPausedGuest();

  // Looks for new requests in a started queue.
  void KickQueue(uint32_t queue_index);

  // Completes the requests that are in a started queue now, and stops it. Writes that wait for
  // free space stay unfinished.
  void StopQueue(uint32_t queue_index);

  // As Virtqueue::MapRings, for a started queue. After an error, call Close.
  Status MapRings(const VringAddress& address);

  // Ends all use of guest memory, the delegate and the disk.
  void Close();
  bool IsIdle() const { return operations_.GetUsedCount() == 0; }

 private:
  struct Queue {
    uint32_t index;
    uint16_t base;
    // Null if it could not start.
    std::unique_ptr<Virtqueue> ring;
    size_t operation_count = 0;
    // Whether it is in `ready_queues_` and in `changed_queues_`.
    bool is_ready = false;
    bool is_changed = false;
    bool is_stopping = false;
  };

  struct Operation {
    Queue* queue = nullptr;
    DescriptorChain chain;
    BlockRequest request;
    // A transfer above Disk::kMaxTransferBytes has several parts.
    uint64_t finished_length = 0;
    uint64_t part_length = 0;
    size_t charged_bytes = 0;
    BufferPool::Buffer buffer;
  };

  // Takes requests from the ready queues in turn.
  void TakeRequests();
  // Returns false if `queue` has no request.
  bool TakeRequest(Queue& queue);
  void SubmitPart(Operation& operation);
  void FinishPart(Operation& operation, const Status& status);
  void Complete(Operation& operation, uint8_t status);
  // Frees `operation`, and repeats its request later.
  void Defer(Operation& operation);
  void Release(Operation& operation);
  void Fail(const Status& status);
  void MarkChanged(Queue& queue);
  // Runs once after a batch of events: takes requests, sends interrupts and finishes stops.
  void FinishBatch();
  void CheckForPausedGuest();

  // Null once closed.
  std::shared_ptr<Disk> disk_;
  GuestMemory& memory_;
  BufferPool& buffers_;
  Delegate& delegate_;
  const Limits limits_;
  Requester* const requester_;
  std::map<uint32_t, Queue> queues_;
  // They get their stop marks when the last queue stops. A start or a new mapping clears the list,
  // because their memory may then be invalid.
  std::vector<std::unique_ptr<Virtqueue>> stopped_rings_;
  // The queues that may hold requests.
  std::deque<Queue*> ready_queues_;
  // The queues that may need an interrupt, or may have become idle.
  std::vector<Queue*> changed_queues_;
  ObjectPool<Operation> operations_;
  size_t buffer_bytes_ = 0;
  Status failure_;
  // Of all started queues together.
  Virtqueue::Origin origin_;
  GuestMarks* guest_marks_ = nullptr;
  Timer batch_timer_;
  Timer retry_timer_;
  Timer pause_timer_;
  int idle_poll_count_ = 0;
};

}  // namespace petal::vhost_user
