#include "runtime/buffer_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/units.h"

namespace petal {
namespace {

// malloc would keep freed buffers of this size resident, beyond the pool's limit.
constexpr size_t kMinMappedBytes = 128 * kKiB;

uint8_t* AllocateMemory(size_t capacity) {
  if (capacity < kMinMappedBytes) return new uint8_t[capacity];
  void* data = mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PETAL_CHECK(data != MAP_FAILED);
  return static_cast<uint8_t*>(data);
}

void FreeMemory(uint8_t* data, size_t capacity) {
  ASAN_UNPOISON_MEMORY_REGION(data, capacity);
  if (capacity < kMinMappedBytes) {
    delete[] data;
  } else {
    munmap(data, capacity);
  }
}

}  // namespace

size_t BufferPool::RoundUpCapacity(size_t size) {
  return std::bit_ceil(std::max<size_t>(size, kBlockSize));
}

BufferPool::Buffer BufferPool::Allocate(size_t size) {
  const size_t capacity = RoundUpCapacity(size);
  std::vector<uint8_t*>& free_list = free_lists_[std::countr_zero(capacity)];
  if (free_list.empty()) return {AllocateMemory(capacity), Recycler{this, capacity}};
  uint8_t* data = free_list.back();
  free_list.pop_back();
  cached_bytes_ -= capacity;
  ASAN_UNPOISON_MEMORY_REGION(data, capacity);
  return {data, Recycler{this, capacity}};
}

void BufferPool::Recycle(uint8_t* data, size_t capacity) {
  if (capacity > max_cached_bytes_) {
    FreeMemory(data, capacity);
    return;
  }
  ASAN_POISON_MEMORY_REGION(data, capacity);
  free_lists_[std::countr_zero(capacity)].push_back(data);
  cached_bytes_ += capacity;
  ShrinkCache(max_cached_bytes_);
}

void BufferPool::ShrinkCache(size_t target_bytes) {
  while (cached_bytes_ > target_bytes) {
    // After a burst of small buffers, a large one that is in constant use must still stay cached.
    size_t fullest = 0;
    for (size_t index = 1; index < free_lists_.size(); ++index) {
      if (free_lists_[index].size() << index > free_lists_[fullest].size() << fullest)
        fullest = index;
    }
    const size_t capacity = size_t{1} << fullest;
    FreeMemory(free_lists_[fullest].back(), capacity);
    free_lists_[fullest].pop_back();
    cached_bytes_ -= capacity;
  }
}

}  // namespace petal
