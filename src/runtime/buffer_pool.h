#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

namespace petal {

// Recycles uninitialized buffers whose capacities are powers of two, on one thread. It must outlive
// its buffers.
class BufferPool {
 public:
  struct Recycler {
    void operator()(uint8_t* data) const { pool->Recycle(data, capacity); }

    BufferPool* pool;
    size_t capacity;
  };
  using Buffer = std::unique_ptr<uint8_t, Recycler>;

  // Unused buffers beyond `max_cached_bytes` are freed.
  explicit BufferPool(size_t max_cached_bytes) : max_cached_bytes_(max_cached_bytes) {}
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool() { ShrinkCache(0); }

  // Returns the capacity of the buffer that Allocate(size) returns.
  static size_t RoundUpCapacity(size_t size);

  Buffer Allocate(size_t size);

 private:
  void Recycle(uint8_t* data, size_t capacity);
  void ShrinkCache(size_t target_bytes);

  size_t max_cached_bytes_;
  size_t cached_bytes_ = 0;
  // Indexed by the base-2 logarithm of the capacity.
  std::array<std::vector<uint8_t*>, 64> free_lists_;
};

inline size_t GetCapacity(const BufferPool::Buffer& buffer) {
  return buffer ? buffer.get_deleter().capacity : 0;
}

}  // namespace petal
