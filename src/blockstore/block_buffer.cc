#include "blockstore/block_buffer.h"

#include <sys/mman.h>

#include <mutex>
#include <new>
#include <vector>

#include "protocol/geometry.h"

namespace petal::blockstore {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
// Only the part that was in use at one time becomes resident.
constexpr size_t kPoolSize = 64 * kMiB;

// Buffers of one stripe in huge pages, for all threads. The kernel pins such a buffer in one step,
// and gives it to the device as one segment instead of 64. See journal/large-requests.md.
class StripePool {
 public:
  StripePool() {
    madvise(memory_, kPoolSize, MADV_HUGEPAGE);
    for (size_t end = kPoolSize; end != 0; end -= kStripeSize)
      free_buffers_.push_back(memory_ + end - kStripeSize);
  }

  // Returns null if every buffer is in use.
  uint8_t* TakeBuffer() {
    const std::scoped_lock lock(mutex_);
    if (free_buffers_.empty()) return nullptr;
    uint8_t* const buffer = free_buffers_.back();
    free_buffers_.pop_back();
    return buffer;
  }

  void ReturnBuffer(uint8_t* buffer) {
    const std::scoped_lock lock(mutex_);
    free_buffers_.push_back(buffer);
  }

 private:
  uint8_t* const memory_ =
      static_cast<uint8_t*>(operator new (kPoolSize, std::align_val_t{kHugePageSize}));
  std::mutex mutex_;
  std::vector<uint8_t*> free_buffers_;
};

StripePool& GetStripePool() {
  static auto* const pool = new StripePool();
  return *pool;
}

}  // namespace

BlockBuffer::BlockBuffer(uint64_t block_count) : block_count_(block_count) {
  if (block_count == kStripeBlocks) bytes_ = {GetStripePool().TakeBuffer(), {.is_pooled = true}};
  if (bytes_ != nullptr) return;
  void* const memory = operator new (block_count* kBlockSize, std::align_val_t{kBlockSize});
  bytes_ = {static_cast<uint8_t*>(memory), {.is_pooled = false}};
}

void BlockBuffer::Deleter::operator()(uint8_t* bytes) const {
  if (is_pooled) return GetStripePool().ReturnBuffer(bytes);
  operator delete (bytes, std::align_val_t{kBlockSize});
}

}  // namespace petal::blockstore
