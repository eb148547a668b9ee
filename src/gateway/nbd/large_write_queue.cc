#include "gateway/nbd/large_write_queue.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/coverage.h"
#include "gateway/nbd/nbd_limits.h"

namespace petal {

LargeWriteQueue::Ticket::Ticket(LargeWriteQueue& queue, size_t& disk_bytes, size_t length,
                                Callback on_admitted, Callback on_expired)
    : queue_(queue),
      disk_bytes_(disk_bytes),
      length_(length),
      on_admitted_(std::move(on_admitted)),
      on_expired_(std::move(on_expired)),
      stall_timer_(queue.loop_),
      payload_timer_(queue.loop_) {
  PETAL_CHECK(length <= kCapacityBytes);
  queue_.waiting_tickets_.push_back(this);
  stall_timer_.Start(queue_.stall_timeout_, [this] { MarkStalled(); });
  queue_.ScheduleAdmission();
}

LargeWriteQueue::Ticket::~Ticket() {
  if (!is_admitted_) queue_.waiting_tickets_.remove(this);
  SetCounter(nullptr);
  ReleaseSharedCapacity();
}

void LargeWriteQueue::Ticket::Admit() {
  is_admitted_ = true;
  SetCounter(&disk_bytes_);
  progress_time_ = queue_.loop_.GetTime();
  payload_timer_.Start(queue_.stall_timeout_, [this] { CheckPayload(); });
  if (!is_stalled_) queue_.active_bytes_ += length_;
  std::exchange(on_admitted_, nullptr)();
}

void LargeWriteQueue::Ticket::MarkSubmitted() {
  payload_timer_.Cancel();
  SetCounter(&disk_bytes_);
}

bool LargeWriteQueue::Ticket::MarkWaitingForClient() {
  if (queue_.incomplete_bytes_ + length_ > kMaxIncompleteBytes) return false;
  SetCounter(&queue_.incomplete_bytes_);
  queue_.ScheduleAdmission();
  return true;
}

void LargeWriteQueue::Ticket::CheckPayload() {
  if (MarkWaitingForClient()) return;
  const Time now = queue_.loop_.GetTime();
  if (recent_payload_bytes_ >= kMinPayloadProgress) {
    recent_payload_bytes_ = 0;
    progress_time_ = now;
  }
  const auto has_same_disk = [this](const Ticket* other) {
    return &other->disk_bytes_ == &disk_bytes_;
  };
  if (now - progress_time_ > kPayloadTimeout &&
      std::ranges::any_of(queue_.waiting_tickets_, has_same_disk)) {
    return std::exchange(on_expired_, nullptr)();
  }
  payload_timer_.Start(queue_.stall_timeout_, [this] { CheckPayload(); });
}

void LargeWriteQueue::Ticket::SetCounter(size_t* counter) {
  if (counter_ != nullptr) *counter_ -= length_;
  counter_ = counter;
  if (counter_ != nullptr) *counter_ += length_;
}

void LargeWriteQueue::Ticket::MarkStalled() {
  MarkCovered("nbd.large_write_stalled");
  ReleaseSharedCapacity();
  is_stalled_ = true;
}

void LargeWriteQueue::Ticket::ReleaseSharedCapacity() {
  if (is_admitted_ && !is_stalled_) queue_.active_bytes_ -= length_;
  queue_.ScheduleAdmission();
}

void LargeWriteQueue::ScheduleAdmission() {
  if (waiting_tickets_.empty()) return;
  admission_timer_.StartIfIdle(Duration::zero(), [this] { AdmitNext(); });
}

void LargeWriteQueue::AdmitNext() {
  // A write that waits for its own disk blocks only that disk's later writes.
  absl::flat_hash_set<const size_t*> full_disks;
  const auto next = std::ranges::find_if(waiting_tickets_, [&](const Ticket* ticket) {
    if (ticket->disk_bytes_ + ticket->length_ > kCapacityBytes)
      full_disks.insert(&ticket->disk_bytes_);
    return !full_disks.contains(&ticket->disk_bytes_);
  });
  if (next == waiting_tickets_.end()) return;
  Ticket& ticket = **next;
  if (!ticket.is_stalled_ && active_bytes_ + ticket.length_ > kCapacityBytes) return;
  waiting_tickets_.erase(next);
  ScheduleAdmission();
  ticket.Admit();
}

}  // namespace petal
