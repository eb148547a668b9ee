#include "runtime/uring/timer_queue.h"

#include <utility>

namespace petal {
namespace {

uint32_t GetSlotIndex(EventLoop::TimerId id) { return static_cast<uint32_t>(id); }

}  // namespace

TimerQueue::~TimerQueue() {
  // The destructor of a callback may cancel other timers.
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].callback) ReleaseSlot(index);
  }
}

TimerQueue::TimerId TimerQueue::AddImmediate(Callback callback) {
  return immediate_ids_.emplace_back(AllocateSlot(std::move(callback)));
}

TimerQueue::TimerId TimerQueue::AddAt(Time deadline, Callback callback) {
  const TimerId id = AllocateSlot(std::move(callback));
  Slot& slot = slots_[GetSlotIndex(id)];
  slot.location = Location::kUnordered;
  slot.entry_index = unordered_.size();
  unordered_.push_back({deadline, GetSlotIndex(id)});
  unordered_deadline_ = std::min(unordered_deadline_, deadline);
  return id;
}

void TimerQueue::Cancel(TimerId id) {
  if (IsPending(id)) ReleaseSlot(GetSlotIndex(id));
}

void TimerQueue::RunImmediate() {
  running_ids_.swap(immediate_ids_);
  for (const TimerId id : running_ids_) {
    if (IsPending(id)) RunSlot(GetSlotIndex(id));
  }
  running_ids_.clear();
}

void TimerQueue::RunExpired(Time time) {
  if (unordered_deadline_ <= time) {
    for (const Entry& entry : unordered_) {
      slots_[entry.slot_index].location = Location::kHeap;
      heap_.emplace_back();
      SiftEntry(heap_.size() - 1, entry);
    }
    unordered_.clear();
    unordered_deadline_ = Time::max();
  }
  while (!heap_.empty() && heap_.front().deadline <= time) RunSlot(heap_.front().slot_index);
}

void TimerQueue::RunSlot(uint32_t slot_index) {
  ++callback_count_;
  ReleaseSlot(slot_index)();
}

TimerQueue::TimerId TimerQueue::AllocateSlot(Callback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[index].callback = std::move(callback);
  return TimerId{slots_[index].generation} << 32 | index;
}

bool TimerQueue::IsPending(TimerId id) const {
  return GetSlotIndex(id) < slots_.size() && slots_[GetSlotIndex(id)].generation == id >> 32;
}

Callback TimerQueue::ReleaseSlot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  const uint32_t index = slot.entry_index;
  const Location location = std::exchange(slot.location, Location::kNone);
  if (location == Location::kUnordered) {
    unordered_[index] = unordered_.back();
    slots_[unordered_[index].slot_index].entry_index = index;
    unordered_.pop_back();
    if (unordered_.empty()) unordered_deadline_ = Time::max();
  } else if (location == Location::kHeap) {
    const Entry last = heap_.back();
    heap_.pop_back();
    if (index < heap_.size()) SiftEntry(index, last);
  }
  // A slot whose generations are exhausted is retired, so that no identifier repeats.
  if (++slot.generation != UINT32_MAX) free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::SiftEntry(size_t index, Entry entry) {
  const auto fill_vacancy_from = [&](size_t source_index) {
    heap_[index] = heap_[source_index];
    slots_[heap_[index].slot_index].entry_index = index;
    index = source_index;
  };
  while (index > 0 && entry.deadline < heap_[(index - 1) / 2].deadline) {
    fill_vacancy_from((index - 1) / 2);
  }
  for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].deadline < heap_[child].deadline) ++child;
    if (entry.deadline <= heap_[child].deadline) break;
    fill_vacancy_from(child);
  }
  heap_[index] = entry;
  slots_[entry.slot_index].entry_index = index;
}

}  // namespace petal
