#include "blockstore/heap_prefault.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/units.h"

namespace petal::blockstore {

HeapPrefault::HeapPrefault(uint64_t size, size_t thread_count) {
  constexpr size_t kChunkSize = 120 * kKiB;  // Larger ones get mappings of their own.
  // Threads that share a page table contend for its lock.
  constexpr size_t kMaxRangeSize = 4 * kMiB;
  if (thread_count == 0 || size < kMaxRangeSize) return;
  const uintptr_t page_size = getpagesize();
  std::vector<std::unique_ptr<uint8_t[]>> chunks(size / kChunkSize);
  for (auto& chunk : chunks) {
    chunk = std::make_unique_for_overwrite<uint8_t[]>(kChunkSize);
    const auto address = reinterpret_cast<uintptr_t>(chunk.get());
    if (ranges_.empty() || address - ranges_.back().end > page_size ||
        address - ranges_.back().begin > kMaxRangeSize) {
      ranges_.push_back({address - address % page_size});
    }
    ranges_.back().end = address + kChunkSize;
  }
  anchor_ = std::move(chunks.back());
  for (size_t first_index = 0; first_index < thread_count; ++first_index) {
    threads_.emplace_back([this, first_index, thread_count](const std::stop_token& stop) {
      for (size_t i = first_index; i < ranges_.size() && !stop.stop_requested();
           i += thread_count) {
        // NOLINTNEXTLINE(performance-no-int-to-ptr): the allocations have been freed.
        void* const address = reinterpret_cast<void*>(ranges_[i].begin);
        madvise(address, ranges_[i].end - ranges_[i].begin, MADV_POPULATE_WRITE);
      }
    });
  }
}

}  // namespace petal::blockstore
