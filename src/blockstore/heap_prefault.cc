#include "blockstore/heap_prefault.h"

#include "base/units.h"
#include "blockstore/run_in_parallel.h"

namespace petal::blockstore {

std::unique_ptr<uint8_t[]> PrefaultHeap(uint64_t size, size_t thread_count) {
  constexpr size_t kChunkSize = 120 * kKiB;  // Below glibc's threshold for mmap.
  constexpr size_t kMinPageSize = 4 * kKiB;
  // Threads that share a page table contend for its lock.
  constexpr size_t kChunksPerItem = 64;
  const size_t item_count = size / (kChunkSize * kChunksPerItem);
  if (thread_count == 1 || item_count == 0) return nullptr;
  std::vector<std::unique_ptr<uint8_t[]>> chunks(item_count * kChunksPerItem);
  for (auto& chunk : chunks) chunk = std::make_unique_for_overwrite<uint8_t[]>(kChunkSize);
  RunInParallel(thread_count, item_count, [&chunks](size_t, size_t item_index) {
    for (size_t i = 0; i < kChunksPerItem; ++i) {
      volatile uint8_t* const chunk = chunks[item_index * kChunksPerItem + i].get();
      for (size_t offset = 0; offset < kChunkSize; offset += kMinPageSize) chunk[offset] = 0;
    }
  });
  return std::move(chunks.back());
}

}  // namespace petal::blockstore
