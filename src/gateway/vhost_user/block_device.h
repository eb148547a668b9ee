#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "gateway/vhost_user/block_request.h"
#include "runtime/buffer_pool.h"
#include "runtime/event_loop.h"
#include "runtime/object_pool.h"

namespace petal::pb {
class SavedBlockQueue;
class SavedVhostUserConnection;
}  // namespace petal::pb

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

   protected:
    ~Delegate() = default;
  };

  // At either limit, further requests stay in their rings.
  struct Limits {
    size_t max_request_count = 512;
    size_t max_buffer_bytes = 32 * kMiB;
  };

  BlockDevice(EventLoop& loop, std::shared_ptr<Disk> disk, GuestMemory& memory, BufferPool& buffers,
              Delegate& delegate, Limits limits, Requester* requester = nullptr);

  // An invalid ring or descriptor chain fails the device: no queue takes further requests until all
  // have been stopped, as at a reset.
  void StartQueue(const Virtqueue::Config& config, std::optional<InflightTable> inflight);
  // Why the device has failed, or OK. DataLoss means that the VM was migrated or restored.
  const Status& GetFailure() const { return failure_; }
  bool IsStarted(uint32_t queue_index) const { return queues_.contains(queue_index); }
  bool HasStartedQueues() const { return !queues_.empty(); }

  // Looks for new requests in a started queue.
  void KickQueue(uint32_t queue_index);

  // Completes the requests that are in a started queue now, and stops it. Writes that wait for
  // free space stay unfinished if the queue has an InflightTable, and otherwise fail.
  void StopQueue(uint32_t queue_index);

  // As Virtqueue::MapRings, for a started queue. After an error, call Close.
  Status MapRings(const VringAddress& address);

  // Ends all use of guest memory, the delegate and the disk.
  void Close();
  bool IsIdle() const { return operations_.GetUsedCount() == 0; }

  // See Gateway::SaveState. Defined in saved_device.cc.
  void SaveState(pb::SavedVhostUserConnection& saved) const;
  void SaveQueue(uint32_t queue_index, pb::SavedBlockQueue& saved) const;
  void RestoreState(const pb::SavedVhostUserConnection& saved);
  Status RestoreQueue(const Virtqueue::Config& config, std::optional<InflightTable> inflight,
                      const pb::SavedBlockQueue& saved);
  void ResumeRestoredRequests();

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
    // Null while the object is unused.
    Queue* queue = nullptr;
    DescriptorChain chain;
    BlockRequest request;
    // A transfer above Disk::kMaxTransferBytes has several parts.
    uint64_t finished_length = 0;
    uint64_t part_length = 0;
    DiskRequestId disk_request = 0;
    size_t charged_bytes = 0;
    BufferPool::Buffer buffer;
  };

  // Takes requests from the ready queues in turn.
  void TakeRequests();
  // Returns false if `queue` has no request.
  bool TakeRequest(Queue& queue);
  Operation& AddOperation(Queue& queue, const BlockRequest& request, DescriptorChain chain);
  void SubmitPart(Operation& operation);
  void FinishPart(Operation& operation, const Status& status);
  void Complete(Operation& operation, uint8_t status);
  // Frees `operation`, and repeats its request later.
  void Defer(Operation& operation);
  void ScheduleRetry();
  void Release(Operation& operation);
  void Fail(const Status& status);
  void MarkChanged(Queue& queue);
  // Runs once after a batch of events: takes requests, sends interrupts and finishes stops.
  void FinishBatch();

  // Null once closed.
  std::shared_ptr<Disk> disk_;
  GuestMemory& memory_;
  BufferPool& buffers_;
  Delegate& delegate_;
  const Limits limits_;
  Requester* const requester_;
  std::map<uint32_t, Queue> queues_;
  // The queues that may hold requests.
  std::deque<Queue*> ready_queues_;
  // The queues that may need an interrupt, or may have become idle.
  std::vector<Queue*> changed_queues_;
  ObjectPool<Operation> operations_;
  size_t buffer_bytes_ = 0;
  Status failure_;
  bool has_stopped_queue_ = false;
  Timer batch_timer_;
  Timer retry_timer_;
};

}  // namespace petal::vhost_user
