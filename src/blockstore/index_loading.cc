#include "blockstore/index_loading.h"

#include <algorithm>

#include "runtime/future.h"

namespace petal {
namespace {

constexpr size_t kMaxLoadedRangeCount = 64;

Task<Status> LoadRanges(EventLoop& loop, BlockStore& store, SegmentId segment,
                        std::vector<BlockRange> ranges) {
  const auto is_resident = [&](BlockRange blocks) {
    return store.IsIndexResident(segment, blocks);
  };
  if (std::ranges::all_of(ranges, is_resident)) co_return absl::OkStatus();
  std::vector<Future<StatusOr<IndexPin>>> loads;
  for (const BlockRange blocks : ranges) {
    store.LoadIndex(segment, blocks, loads.emplace_back(loop).GetSetter());
  }
  std::vector<IndexPin> pins;
  for (Future<StatusOr<IndexPin>>& load : loads) {
    PETAL_CO_ASSIGN_OR_RETURN(IndexPin pin, co_await load);
    pins.push_back(std::move(pin));
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<Status> LoadIndex(EventLoop& loop, BlockStore& store, SegmentId segment, BlockRange blocks) {
  return LoadRanges(loop, store, segment, {blocks});
}

Task<Status> LoadIndexPrefix(EventLoop& loop, BlockStore& store, SegmentId segment,
                             std::span<const BlockRange> ranges) {
  std::vector<BlockRange> prefix;
  size_t loaded_count = 0;
  for (const BlockRange blocks : ranges) {
    prefix.push_back(store.GetIndexPrefix(segment, blocks));
    if (!store.IsIndexResident(segment, prefix.back())) ++loaded_count;
    if (prefix.back() != blocks || loaded_count == kMaxLoadedRangeCount) break;
  }
  return LoadRanges(loop, store, segment, std::move(prefix));
}

Task<Status> LoadIndexPrefix(EventLoop& loop, BlockStore& store, SegmentId segment,
                             uint64_t first_block) {
  return LoadIndex(loop, store, segment,
                   store.GetIndexPrefix(segment, {first_block, kSegmentBlockLimit}));
}

}  // namespace petal
