#include "gateway/vhost_user/virtqueue.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/coverage.h"

namespace petal::vhost_user {
namespace {

// A stopped queue's event index is this far from its used index, which a running queue's never is.
// Without VIRTIO_RING_F_EVENT_IDX that field need not exist, and the mark is
// VRING_USED_F_NO_NOTIFY.
constexpr uint16_t kStoppedEventDistance = 0x8000;
constexpr uint16_t kIdleEventDistance = 0x8001;
constexpr uint32_t kStopRecordTagBits = 0xf8000000;

}  // namespace

StatusOr<Virtqueue::Origin> Virtqueue::Start(bool precedes_guest) {
  Origin origin;
  PETAL_RETURN_IF_ERROR(MapRings(config_.address));
  initial_used_index_ = notified_index_ = used_index_ = used_.GetIndex().load();
  last_used_length_ = ReadLastUsedLength();
  initial_driver_fields_ = ReadDriverFields();
  if (inflight_ && inflight_->IsInitialized()) {
    PETAL_ASSIGN_OR_RETURN(const std::vector<uint16_t> heads, inflight_->Recover(used_index_));
    if (!heads.empty()) MarkCovered("vhost_user.recovered_requests");
    next_available_ = used_index_ + heads.size();
    suspended_heads_ = heads;
  } else {
    // The base cannot locate a stop record, because QEMU takes the used index at a disconnection.
    next_available_ = used_index_ + ReadStopRecordCount();
    suspended_heads_ = ReadStopRecord();
    if (suspended_heads_.size() != GetUnfinishedCount()) return Origin{.lacks_mark = true};
    // Only a saved state sets a base, which can wrap to 0. Its table of requests stayed behind.
    if (config_.base != used_index_ && config_.base != next_available_) {
      if (config_.base != 0 || precedes_guest) return Origin{.lacks_mark = true};
      return absl::InvalidArgumentError(
          fmt::format("the base {} differs from the used index {}", config_.base, used_index_));
    }
    // A VM that was saved under 0.4.0 has the mark in the event index, whatever its features.
    const auto distance = static_cast<uint16_t>(used_.GetEventIndex().load() - used_index_);
    const bool has_stop_mark =
        distance == kStoppedEventDistance || used_.GetFlags().load() == VRING_USED_F_NO_NOTIFY;
    // The used index wraps to 0. After a reset, though, a driver may have kept the old entries.
    const bool was_used = used_index_ != 0 || (precedes_guest && last_used_length_ != 0);
    origin.has_idle_mark = config_.uses_event_index && was_used && distance == kIdleEventDistance;
    const bool needs_mark = was_used || HasSuspendedChains();
    origin.lacks_mark = needs_mark && !has_stop_mark && !origin.has_idle_mark;
    origin.has_stop_mark = needs_mark && has_stop_mark;
    origin.has_requests = available_.GetIndex().load() != config_.base;
    if (origin.lacks_mark) return origin;
    if (inflight_) {
      for (const uint16_t head : suspended_heads_) inflight_->AddRequest(head);
      inflight_->Initialize(used_index_);
    }
  }
  ClearMark();
  // A destination refuses a stop record that a request has followed, or whose base was lost.
  if (!config_.follows_reconnection || origin.has_requests || ReadStopRecord().empty() ||
      available_.GetIndex().load() != next_available_) {
    ResumeSuspendedChains();
  }
  return origin;
}

void Virtqueue::ResumeSuspendedChains() {
  if (!ReadStopRecord().empty()) SetUsedEntry(used_index_, /*head=*/0, /*length=*/0);
  recovered_heads_.insert(recovered_heads_.end(), suspended_heads_.begin(), suspended_heads_.end());
  suspended_heads_.clear();
}

// Equal indexes imply equal heads, so pages from two stops cannot form a wrong record.
uint32_t Virtqueue::GetStopRecordTag() const {
  return kStopRecordTagBits | uint32_t{GetUnfinishedCount()} << 16 | used_index_;
}

uint16_t Virtqueue::ReadStopRecordCount() const {
  const uint32_t fields = used_.GetEntry(used_index_).len ^ kStopRecordTagBits;
  const uint16_t count = fields >> 16;
  const uint16_t max_count = available_.GetIndex().load() - used_index_;
  const bool is_tag = static_cast<uint16_t>(fields) == used_index_ && count <= config_.size;
  return is_tag && count <= max_count ? count : 0;
}

bool Virtqueue::WriteStopRecord() {
  std::vector<uint16_t> heads = deferred_heads_;
  heads.insert(heads.end(), suspended_heads_.begin(), suspended_heads_.end());
  if (!migrates_requests_ || heads.empty() || heads.size() != GetUnfinishedCount() ||
      available_.GetIndex().load() != next_available_ || !IsUsedRingIntact()) {
    return false;
  }
  std::ranges::sort(heads);
  uint16_t index = used_index_;
  for (const uint16_t head : heads) SetUsedEntry(index++, head, GetStopRecordTag());
  return true;
}

std::vector<uint16_t> Virtqueue::ReadStopRecord() const {
  std::vector<uint16_t> heads;
  for (uint16_t index = used_index_; index != next_available_; ++index) {
    const uint32_t head = used_.GetEntry(index).id;
    if (used_.GetEntry(index).len != GetStopRecordTag() || head >= config_.size ||
        (!heads.empty() && head <= heads.back())) {
      return {};
    }
    heads.push_back(head);
  }
  return heads;
}

bool Virtqueue::CanSetMark() const {
  if (next_available_ != used_index_ || !IsUsedRingIntact()) return false;
  // At the used index 0, zeroed memory would look intact. An unused queue needs no mark.
  return used_index_ != 0 || (last_used_length_ != 0 && last_used_length_ == ReadLastUsedLength());
}

void Virtqueue::Stop() {
  if (!CanSetMark() && !WriteStopRecord()) return;
  SetUsedFlags(VRING_USED_F_NO_NOTIFY);
  SetEventIndex(used_index_ + kStoppedEventDistance);
}

void Virtqueue::MarkIdle() {
  if (!CanSetMark()) return;
  has_set_idle_mark_ = true;
  SetEventIndex(used_index_ + kIdleEventDistance);
}

void Virtqueue::ClearMark() {
  has_set_idle_mark_ = false;
  SetUsedFlags(0);
  SetEventIndex(next_available_);
}

bool Virtqueue::HasDriverActivity() const {
  return ReadDriverFields() != initial_driver_fields_ && IsUsedRingIntact();
}

std::array<uint16_t, 3> Virtqueue::ReadDriverFields() const {
  return {available_.GetFlags().load(), available_.GetIndex().load(),
          config_.uses_event_index ? available_.GetEventIndex().load() : uint16_t{0}};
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
  if (has_set_idle_mark_) ClearMark();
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
  // Also keeps the event index of a queue that is never empty from looking like a stopped one's.
  if (++next_available_ % kMaxQueueSize == 0) SetEventIndex(next_available_);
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

void Virtqueue::SetUsedEntry(uint16_t index, uint16_t head, uint32_t length) {
  volatile vring_used_elem& entry = used_.GetEntry(index);
  entry.id = head;
  entry.len = length;
  LogUsedRingWrite(used_.GetEntryOffset(index), sizeof(entry));
}

void Virtqueue::CompleteChain(uint16_t head, uint32_t written_length) {
  SetUsedEntry(used_index_, head, written_length);
  last_used_length_ = written_length;
  if (inflight_) inflight_->BeginCompletion(head);
  used_.GetIndex().store(++used_index_, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (inflight_) inflight_->EndCompletion(head, used_index_);
  LogUsedRingWrite(0, UsedRing::kHeaderSize);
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

void Virtqueue::SetUsedFlags(uint16_t flags) {
  if (config_.uses_event_index) return;
  used_.GetFlags().store(flags);
  LogUsedRingWrite(0, sizeof(flags));
}

void Virtqueue::SetEventIndex(uint16_t index) {
  if (!config_.uses_event_index) return;
  used_.GetEventIndex().store(index);
  LogUsedRingWrite(used_.GetEventIndexOffset(), sizeof(index));
}

void Virtqueue::LogUsedRingWrite(size_t offset, size_t length) {
  if ((config_.address.flags & VringAddress::kFlagLogsUsedRing) == 0) return;
  memory_.LogWrite(config_.address.used_guest_address + offset, length);
}

}  // namespace petal::vhost_user
