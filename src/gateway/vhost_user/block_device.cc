#include "gateway/vhost_user/block_device.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>

namespace petal::vhost_user {
namespace {

using Kind = BlockRequest::Kind;

constexpr Duration kSpaceRetryInterval = 500ms;

}  // namespace

BlockDevice::BlockDevice(EventLoop& loop, std::shared_ptr<Disk> disk, GuestMemory& memory,
                         BufferPool& buffers, Delegate& delegate, Limits limits,
                         Requester* requester)
    : disk_(std::move(disk)),
      memory_(memory),
      buffers_(buffers),
      delegate_(delegate),
      limits_(limits),
      requester_(requester),
      batch_timer_(loop),
      retry_timer_(loop) {}

void BlockDevice::StartQueue(const Virtqueue::Config& config,
                             std::optional<InflightTable> inflight) {
  if (queues_.empty()) failure_ = absl::OkStatus();
  const uint32_t index = config.address.index;
  Queue& queue =
      queues_[index] = {index, config.base, std::make_unique<Virtqueue>(memory_, config, inflight)};
  if (const Status status = queue.ring->Start(has_stopped_queue_); !status.ok()) {
    queue.ring.reset();
    return Fail(status);
  }
  KickQueue(index);
}

void BlockDevice::KickQueue(uint32_t queue_index) {
  Queue& queue = queues_.at(queue_index);
  if (!std::exchange(queue.is_ready, true)) ready_queues_.push_back(&queue);
  TakeRequests();
}

void BlockDevice::StopQueue(uint32_t queue_index) {
  Queue& queue = queues_.at(queue_index);
  queue.is_stopping = true;
  has_stopped_queue_ = true;
  if (queue.ring != nullptr) {
    queue.ring->LimitToAvailable();
    if (!queue.ring->KeepsRequestsAtStop()) queue.ring->RetryDeferredChains();
  }
  KickQueue(queue_index);
}

Status BlockDevice::MapRings(const VringAddress& address) {
  const Queue& queue = queues_.at(address.index);
  return queue.ring == nullptr ? absl::OkStatus() : queue.ring->MapRings(address);
}

void BlockDevice::Close() {
  disk_.reset();
  ready_queues_.clear();
  changed_queues_.clear();
  queues_.clear();
}

void BlockDevice::TakeRequests() {
  for (size_t count = 0; !ready_queues_.empty(); ++count) {
    if (operations_.GetUsedCount() >= limits_.max_request_count ||
        buffer_bytes_ >= limits_.max_buffer_bytes) {
      return;
    }
    Queue& queue = *ready_queues_.front();
    // Requests that complete at once are limited by nothing else.
    if (count == limits_.max_request_count) return MarkChanged(queue);
    ready_queues_.pop_front();
    queue.is_ready = failure_.ok() && TakeRequest(queue);
    if (queue.is_ready) ready_queues_.push_back(&queue);
    if (queue.is_stopping) MarkChanged(queue);
  }
}

bool BlockDevice::TakeRequest(Queue& queue) {
  DescriptorChain chain;
  StatusOr<bool> has_chain = queue.ring->PopChain(chain);
  if (has_chain.value_or(false) && chain.writable.size == 0) {
    has_chain = absl::InvalidArgumentError("a request has no status byte");
  }
  if (!has_chain.ok()) Fail(has_chain.status());
  if (!has_chain.value_or(false)) return false;

  const BlockRequest request = ParseBlockRequest(memory_, chain, *disk_);
  SubmitPart(AddOperation(queue, request, std::move(chain)));
  return true;
}

BlockDevice::Operation& BlockDevice::AddOperation(Queue& queue, const BlockRequest& request,
                                                  DescriptorChain chain) {
  Operation& operation = operations_.Acquire();
  operation.queue = &queue;
  operation.request = request;
  operation.chain = std::move(chain);
  operation.finished_length = 0;
  const Kind kind = operation.request.kind;
  const size_t length = std::min(operation.request.length, Disk::kMaxTransferBytes);
  if (kind == Kind::kRead || kind == Kind::kWrite) operation.buffer = buffers_.Allocate(length);
  // Allocated zeros take memory in the connections to the storage servers.
  operation.charged_bytes = kind == Kind::kAllocatedZero ? length : GetCapacity(operation.buffer);
  buffer_bytes_ += operation.charged_bytes;
  ++queue.operation_count;
  return operation;
}

void BlockDevice::SubmitPart(Operation& operation) {
  const BlockRequest& request = operation.request;
  const uint64_t offset = request.offset + operation.finished_length;
  uint64_t& length = operation.part_length = request.length - operation.finished_length;
  if (operation.buffer && length > Disk::kMaxTransferBytes) {
    // Parts meet at block boundaries, so that no block is torn.
    length = Disk::kMaxTransferBytes - offset % kBlockSize;
  }
  const auto on_done = [this, &operation](const Status& status) { FinishPart(operation, status); };
  switch (request.kind) {
    case Kind::kNone:
      return Complete(operation, request.status);
    case Kind::kGetId: {
      std::string serial = disk_->GetName();
      serial.resize(operation.finished_length = length);
      const bool is_written = memory_.Write(operation.chain.writable, 0, AsBytes(serial));
      return Complete(operation, is_written ? VIRTIO_BLK_S_OK : VIRTIO_BLK_S_IOERR);
    }
    case Kind::kRead:
      disk_->Read(offset, {operation.buffer.get(), length}, on_done);
      break;
    case Kind::kWrite: {
      const MutableByteSpan data(operation.buffer.get(), length);
      const uint64_t data_offset = sizeof(virtio_blk_outhdr) + operation.finished_length;
      if (!memory_.Read(operation.chain.readable, data_offset, data)) {
        return Complete(operation, VIRTIO_BLK_S_IOERR);
      }
      disk_->Write(offset, data, on_done, requester_);
      break;
    }
    case Kind::kZero:
      disk_->WriteZeroes(offset, length, on_done, requester_);
      break;
    case Kind::kAllocatedZero:
      disk_->WriteAllocatedZeroes(offset, length, on_done, requester_);
      break;
  }
  operation.disk_request = disk_->GetLastRequestId();
}

void BlockDevice::FinishPart(Operation& operation, const Status& status) {
  if (disk_ == nullptr) return Release(operation);
  // The socket has closed. A front end that reconnects must find the request still in flight.
  if (absl::IsCancelled(status)) return Defer(operation);
  // QEMU cannot pause the VM for this device's errors, and an error would stop its file system.
  const bool needs_space = absl::IsResourceExhausted(status) || absl::IsFailedPrecondition(status);
  const Queue& queue = *operation.queue;
  if (needs_space && (!queue.is_stopping || queue.ring->KeepsRequestsAtStop()))
    return Defer(operation);
  if (!status.ok() || (operation.request.kind == Kind::kRead &&
                       !memory_.Write(operation.chain.writable, operation.finished_length,
                                      {operation.buffer.get(), operation.part_length}))) {
    return Complete(operation, VIRTIO_BLK_S_IOERR);
  }
  operation.finished_length += operation.part_length;
  if (operation.finished_length < operation.request.length) return SubmitPart(operation);
  Complete(operation, VIRTIO_BLK_S_OK);
}

void BlockDevice::Complete(Operation& operation, uint8_t status) {
  Queue& queue = *operation.queue;
  const GuestBuffer& output = operation.chain.writable;
  if (memory_.Write(output, output.size - 1, {&status, 1})) {
    const uint64_t data_length = std::min(operation.finished_length, output.size - 1);
    queue.ring->CompleteChain(operation.chain.head, data_length + 1);
  } else {
    Fail(absl::InvalidArgumentError("a status byte is not in shared guest memory"));
  }
  Release(operation);
}

void BlockDevice::Defer(Operation& operation) {
  operation.queue->ring->DeferChain(operation.chain.head);
  Release(operation);
  ScheduleRetry();
}

void BlockDevice::ScheduleRetry() {
  retry_timer_.StartIfIdle(kSpaceRetryInterval, [this] {
    for (auto& [index, queue] : queues_) {
      if (!queue.is_stopping && failure_.ok() && queue.ring->RetryDeferredChains())
        KickQueue(index);
    }
  });
}

void BlockDevice::Release(Operation& operation) {
  buffer_bytes_ -= operation.charged_bytes;
  operation.buffer.reset();
  Queue* queue = std::exchange(operation.queue, nullptr);
  operations_.Release(operation);
  if (disk_ == nullptr) return;
  --queue->operation_count;
  MarkChanged(*queue);
}

void BlockDevice::Fail(const Status& status) {
  if (!failure_.ok()) return;
  failure_ = status;
  spdlog::error("a VM's device for disk {} takes no further requests: {}", disk_->GetName(),
                GetMessage(status));
}

void BlockDevice::MarkChanged(Queue& queue) {
  if (!std::exchange(queue.is_changed, true)) changed_queues_.push_back(&queue);
  batch_timer_.StartIfIdle(Duration::zero(), [this] { FinishBatch(); });
}

void BlockDevice::FinishBatch() {
  TakeRequests();
  while (!changed_queues_.empty()) {
    Queue& queue = *changed_queues_.back();
    changed_queues_.pop_back();
    queue.is_changed = false;
    const uint32_t index = queue.index;
    if (queue.ring != nullptr && queue.ring->TakeNotification()) delegate_.NotifyGuest(index);
    if (!queue.is_stopping || queue.is_ready || queue.operation_count != 0) continue;
    const uint16_t base = queue.ring != nullptr ? queue.ring->GetNextAvailableIndex() : queue.base;
    queues_.erase(index);
    delegate_.OnQueueStopped(index, base);
  }
}

}  // namespace petal::vhost_user
