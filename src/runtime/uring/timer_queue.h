#pragma once

#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace petal {

// The pending timers of a loop. Allocates only when their number reaches a new maximum. Callbacks
// may add and cancel timers.
class TimerQueue {
 public:
  using TimerId = EventLoop::TimerId;

  TimerQueue() = default;
  TimerQueue(const TimerQueue&) = delete;
  TimerQueue& operator=(const TimerQueue&) = delete;
  ~TimerQueue();

  TimerId AddImmediate(Callback callback);
  TimerId AddAt(Time deadline, Callback callback);
  void Cancel(TimerId id);

  bool HasImmediate() const { return !immediate_ids_.empty(); }
  // Returns Time::max() if no timer has a deadline.
  Time GetNextDeadline() const { return heap_.empty() ? Time::max() : heap_.front().deadline; }

  // Runs, in FIFO order, the immediate timers that were added before this call.
  void RunImmediate();
  // Runs the timers whose deadline is at or before `time`, earliest first.
  void RunExpired(Time time);

 private:
  static constexpr uint32_t kNotInHeap = UINT32_MAX;

  // A TimerId is a slot's generation in the upper 32 bits and its index in the lower 32.
  struct Slot {
    Callback callback;
    uint32_t generation = 1;
    uint32_t heap_index = kNotInHeap;
  };

  struct HeapEntry {
    Time deadline;
    uint32_t slot_index;
  };

  TimerId AllocateSlot(Callback callback);
  bool IsPending(TimerId id) const;
  Callback ReleaseSlot(uint32_t slot_index);
  // Stores `entry` in the heap, in which the position `index` is vacant.
  void SiftEntry(size_t index, HeapEntry entry);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::vector<HeapEntry> heap_;
  // May include cancelled timers.
  std::vector<TimerId> immediate_ids_;
  std::vector<TimerId> running_ids_;
};

}  // namespace petal
