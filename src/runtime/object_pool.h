#pragma once

#include <deque>
#include <utility>
#include <vector>

namespace petal {

// Recycles objects with stable addresses, without destroying them. Its own destruction destroys all
// of them, including those in use.
template <typename T>
class ObjectPool {
 public:
  // Returns a released object as it was left, or else a new one constructed from `arguments`.
  template <typename... Arguments>
  T& Acquire(Arguments&&... arguments) {
    if (free_objects_.empty()) return objects_.emplace_back(std::forward<Arguments>(arguments)...);
    T* object = free_objects_.back();
    free_objects_.pop_back();
    return *object;
  }

  void Release(T& object) { free_objects_.push_back(&object); }

  size_t GetUsedCount() const { return objects_.size() - free_objects_.size(); }
  // Includes the released ones.
  const std::deque<T>& GetObjects() const { return objects_; }
  std::deque<T>& GetObjects() { return objects_; }

 private:
  std::deque<T> objects_;
  std::vector<T*> free_objects_;
};

}  // namespace petal
