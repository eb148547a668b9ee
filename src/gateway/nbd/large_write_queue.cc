#include "gateway/nbd/large_write_queue.h"

#include <algorithm>

#include "base/coverage.h"

namespace petal {

LargeWriteQueue::Ticket::Ticket(LargeWriteQueue& queue, size_t& disk_bytes, size_t length,
                                Callback on_admitted)
    : queue_(queue),
      disk_bytes_(disk_bytes),
      length_(length),
      on_admitted_(std::move(on_admitted)),
      stall_timer_(queue.loop_) {
  PETAL_CHECK(length <= kCapacityBytes);
  queue_.waiting_tickets_.push_back(this);
  stall_timer_.Start(queue_.stall_timeout_, [this] { MarkStalled(); });
  queue_.ScheduleAdmission();
}

LargeWriteQueue::Ticket::~Ticket() {
  if (!is_admitted_) {
    queue_.waiting_tickets_.remove(this);
  } else {
    disk_bytes_ -= length_;
  }
  ReleaseSharedCapacity();
}

void LargeWriteQueue::Ticket::Admit() {
  is_admitted_ = true;
  disk_bytes_ += length_;
  if (!is_stalled_) queue_.active_bytes_ += length_;
  std::exchange(on_admitted_, nullptr)();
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
  // A write that waits for its own disk does not block the writes behind it.
  const auto next = std::ranges::find_if(waiting_tickets_, [](const Ticket* ticket) {
    return ticket->disk_bytes_ + ticket->length_ <= kCapacityBytes;
  });
  if (next == waiting_tickets_.end()) return;
  Ticket& ticket = **next;
  if (!ticket.is_stalled_ && active_bytes_ + ticket.length_ > kCapacityBytes) return;
  waiting_tickets_.erase(next);
  ScheduleAdmission();
  ticket.Admit();
}

}  // namespace petal
