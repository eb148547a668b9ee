#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace petal {

// The pending timers of a loop. Allocates only when their number reaches a new maximum. Callbacks
// may add and cancel timers.
//
// Most timers are cancelled long before their deadline. New ones therefore go to an unordered list,
// in constant time, which is moved to the heap only when its earliest deadline has passed.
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
  // Returns a time at or before every deadline; Time::max() if no timer has one.
  Time GetNextDeadline() const {
    return std::min(unordered_deadline_, heap_.empty() ? Time::max() : heap_.front().deadline);
  }

  // Runs, in FIFO order, the immediate timers that were added before this call.
  void RunImmediate();
  // Runs the timers whose deadline is at or before `time`, earliest first.
  void RunExpired(Time time);

  // The callbacks that have been started.
  uint64_t GetCallbackCount() const { return callback_count_; }

 private:
  enum class Location : uint8_t { kNone, kUnordered, kHeap };

  // A TimerId is a slot's generation in the upper 32 bits and its index in the lower 32.
  struct Slot {
    Callback callback;
    uint32_t generation = 1;
    uint32_t entry_index = 0;
    Location location = Location::kNone;
  };

  struct Entry {
    Time deadline;
    uint32_t slot_index;
  };

  TimerId AllocateSlot(Callback callback);
  bool IsPending(TimerId id) const;
  Callback ReleaseSlot(uint32_t slot_index);
  void RunSlot(uint32_t slot_index);
  // Stores `entry` in the heap, in which the position `index` is vacant.
  void SiftEntry(size_t index, Entry entry);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::vector<Entry> heap_;
  std::vector<Entry> unordered_;
  // At or before every deadline in `unordered_`.
  Time unordered_deadline_ = Time::max();
  // May include cancelled timers.
  std::vector<TimerId> immediate_ids_;
  std::vector<TimerId> running_ids_;
  uint64_t callback_count_ = 0;
};

}  // namespace petal
