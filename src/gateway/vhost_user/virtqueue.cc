#include "gateway/vhost_user/virtqueue.h"

#include <fmt/format.h>

#include <atomic>
#include <utility>

#include "base/coverage.h"

namespace petal::vhost_user {

Status Virtqueue::Start(bool follows_stop) {
  PETAL_RETURN_IF_ERROR(MapRings(config_.address));
  next_available_ = notified_index_ = used_index_ = used_.GetIndex().load();
  if (inflight_ && inflight_->IsInitialized()) {
    PETAL_ASSIGN_OR_RETURN(const std::vector<uint16_t> heads, inflight_->Recover(used_index_));
    if (!heads.empty()) MarkCovered("vhost_user.recovered_requests");
    next_available_ += heads.size();
    recovered_heads_.assign(heads.begin(), heads.end());
  } else {
    // The used index wraps to 0. After a reset, though, a driver may have kept the old entries.
    const bool has_wrapped = !follows_stop && used_.GetEntry(used_index_ - 1).len != 0;
    const bool is_unused = used_index_ == 0 && !has_wrapped;
    // A front end without inflight tables resumes from its base alone.
    const bool is_resumed = follows_stop && !inflight_;
    if (config_.base != used_index_ || (!is_unused && !is_resumed)) {
      return absl::DataLossError(
          "the VM was migrated or restored, which vhost-user disks do not support");
    }
    if (inflight_) inflight_->Initialize(used_index_);
  }
  // The previous back end may have suppressed kicks.
  used_.GetFlags().store(0);
  SetEventIndex(next_available_);
  return absl::OkStatus();
}

Status Virtqueue::MapRings(const VringAddress& address) {
  const uint32_t size = config_.size;
  const uint8_t* descriptors =
      memory_.FindUserRange(address.descriptors, size * sizeof(vring_desc), VRING_DESC_ALIGN_SIZE);
  uint8_t* available = memory_.FindUserRange(address.available, AvailableRing::GetByteCount(size),
                                             VRING_AVAIL_ALIGN_SIZE);
  uint8_t* used =
      memory_.FindUserRange(address.used, UsedRing::GetByteCount(size), VRING_USED_ALIGN_SIZE);
  if (descriptors == nullptr || available == nullptr || used == nullptr) {
    return absl::InvalidArgumentError("a ring is misaligned or not in shared guest memory");
  }
  config_.address = address;
  descriptors_ = reinterpret_cast<const vring_desc*>(descriptors);
  available_ = AvailableRing(available, size);
  used_ = UsedRing(used, size);
  return absl::OkStatus();
}

StatusOr<bool> Virtqueue::PopChain(DescriptorChain& chain) {
  PETAL_ASSIGN_OR_RETURN(const std::optional<uint16_t> head, PopHead());
  if (head) {
    chain.head = *head;
    PETAL_RETURN_IF_ERROR(ReadChain(chain));
  }
  if (memory_.HasFaulted()) return absl::InvalidArgumentError("guest memory was truncated");
  return head.has_value();
}

StatusOr<std::optional<uint16_t>> Virtqueue::PopHead() {
  if (!IsUsedRingIntact()) return absl::InvalidArgumentError("the guest overwrote the used ring");
  if (!recovered_heads_.empty()) {
    const uint16_t head = recovered_heads_.front();
    recovered_heads_.pop_front();
    return head;
  }
  uint16_t end_index = end_index_.value_or(available_.GetIndex().load(std::memory_order_acquire));
  if (end_index == next_available_ && !end_index_) {
    SetEventIndex(next_available_);
    // The guest does not kick for an entry that it added before it saw the event index.
    end_index = available_.GetIndex().load();
  }
  if (end_index == next_available_) return std::nullopt;
  const uint32_t request_count = static_cast<uint16_t>(end_index - next_available_) +
                                 static_cast<uint16_t>(next_available_ - used_index_);
  const uint16_t head = available_.GetEntry(next_available_);
  if (request_count > config_.size || head >= config_.size) {
    return absl::InvalidArgumentError(
        fmt::format("head {} or request count {} exceeds the queue size {}", head, request_count,
                    config_.size));
  }
  if (inflight_) inflight_->AddRequest(head);
  ++next_available_;
  return head;
}

Status Virtqueue::ReadChain(DescriptorChain& chain) const {
  GuestBuffer indirect_table;
  uint16_t index = chain.head;
  // The limit ends a cycle. It is not the queue size, which Linux exceeds in an indirect table.
  for (uint32_t count = 0; count <= kMaxQueueSize; ++count) {
    vring_desc descriptor{};
    if (indirect_table.size == 0 && index < config_.size) {
      const volatile vring_desc& shared = descriptors_[index];
      descriptor = {shared.addr, shared.len, shared.flags, shared.next};
    } else if (!memory_.Read(indirect_table, index * sizeof(descriptor),
                             {reinterpret_cast<uint8_t*>(&descriptor), sizeof(descriptor)})) {
      return absl::InvalidArgumentError(
          fmt::format("descriptor {} is outside its table or guest memory", index));
    }
    const bool has_next = (descriptor.flags & VRING_DESC_F_NEXT) != 0;
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      if (indirect_table.size != 0 || has_next || descriptor.len == 0 ||
          descriptor.len % sizeof(descriptor) != 0) {
        return absl::InvalidArgumentError(
            "an indirect descriptor is nested, is chained or has an invalid length");
      }
      indirect_table.Append(descriptor.addr, descriptor.len);
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
    if (!is_writable && !chain.writable.ranges.empty()) {
      return absl::InvalidArgumentError("a readable descriptor follows a writable one");
    }
    (is_writable ? chain.writable : chain.readable).Append(descriptor.addr, descriptor.len);
    if (!has_next) return absl::OkStatus();
    index = descriptor.next;
  }
  return absl::InvalidArgumentError("a descriptor chain is cyclic or too long");
}

void Virtqueue::CompleteChain(uint16_t head, uint32_t written_length) {
  volatile vring_used_elem& entry = used_.GetEntry(used_index_);
  entry.id = head;
  entry.len = written_length;
  if (inflight_) inflight_->BeginCompletion(head);
  used_.GetIndex().store(++used_index_, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (inflight_) inflight_->EndCompletion(head, used_index_);
}

bool Virtqueue::RetryDeferredChains() {
  recovered_heads_.insert(recovered_heads_.end(), deferred_heads_.begin(), deferred_heads_.end());
  return !std::exchange(deferred_heads_, {}).empty();
}

bool Virtqueue::TakeNotification() {
  const uint16_t old_index = std::exchange(notified_index_, used_index_);
  if (old_index == used_index_) return false;
  if (config_.uses_event_index) return available_.ExpectsNotification(old_index, used_index_);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return (available_.GetFlags().load() & VRING_AVAIL_F_NO_INTERRUPT) == 0;
}

void Virtqueue::SetEventIndex(uint16_t index) {
  if (config_.uses_event_index) used_.GetEventIndex().store(index);
}

}  // namespace petal::vhost_user
