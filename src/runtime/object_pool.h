#pragma once

#include <sanitizer/asan_interface.h>

#include <deque>
#include <utility>
#include <vector>

namespace petal {

// Recycles objects with stable addresses, without destroying them. Its own destruction destroys all
// of them, including those in use. AddressSanitizer reports each access to a released object.
template <typename T>
class ObjectPool {
 public:
  // Returns a released object as it was left, or else a new one constructed from `arguments`.
  template <typename... Arguments>
  T& Acquire(Arguments&&... arguments) {
    if (free_slots_.empty()) return slots_.emplace_back(std::forward<Arguments>(arguments)...);
    Slot* slot = free_slots_.back();
    free_slots_.pop_back();
    ASAN_UNPOISON_MEMORY_REGION(slot, sizeof(T));
    slot->is_acquired = true;
    return *slot;
  }

  void Release(T& object) {
    Slot& slot = static_cast<Slot&>(object);
    slot.is_acquired = false;
    free_slots_.push_back(&slot);
    ASAN_POISON_MEMORY_REGION(&object, sizeof(T));
  }

  size_t GetUsedCount() const { return slots_.size() - free_slots_.size(); }

  std::vector<T*> ListUsedObjects() const {
    std::vector<T*> objects;
    objects.reserve(GetUsedCount());
    for (Slot& slot : slots_) {
      if (slot.is_acquired) objects.push_back(&slot);
    }
    return objects;
  }

 private:
  struct Slot : T {
    using T::T;
    ~Slot() { ASAN_UNPOISON_MEMORY_REGION(this, sizeof(T)); }

    // The alignment keeps it out of the tail padding of T, which is poisoned.
    alignas(T) bool is_acquired = true;
  };

  mutable std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
};

}  // namespace petal
