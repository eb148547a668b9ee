#include "blockstore/index/index_collector.h"

#include "base/coverage.h"
#include "runtime/future.h"

namespace petal::blockstore {

// A leaf's read costs as much as the examination of this many page layers.
constexpr uint64_t kPageLayersPerLeaf = 64;
constexpr Duration kReadRetryDelay = 1s;

IndexCollector::IndexCollector(EventLoop& loop, const StoreState& state, IndexPager& pager,
                               uint64_t slice_size, Duration slice_interval,
                               CollectFunction collect)
    : loop_(loop),
      state_(state),
      pager_(pager),
      slice_size_(slice_size),
      slice_interval_(slice_interval),
      collect_(std::move(collect)),
      timer_(loop) {}

void IndexCollector::ResumeCollections() {
  for (const auto& [segment, replica] : state_.GetReplicas()) {
    if (replica->layers.head > 0) StartCollection(segment);
  }
}

void IndexCollector::EnableCompaction() {
  if (std::exchange(is_compaction_enabled_, true)) return;
  for (const auto& [segment, replica] : state_.GetReplicas()) StartCollection(segment);
}

void IndexCollector::StartCollection(SegmentId segment) {
  const Replica& replica = state_.GetReplica(segment);
  if (replica.index.GetEncodedSize() == 0 && replica.leaves.GetEndBlock() == 0) return;
  Pass& pass = passes_[segment];
  pass.must_repeat = pass.next_block > 0 || (is_collecting_ && segment == last_segment_);
  ScheduleSlice();
}

void IndexCollector::ScheduleSlice() {
  if (!is_collecting_)
    timer_.StartIfIdle(slice_interval_, [this] { tasks_.Spawn(CollectSlice()); });
}

Task<> IndexCollector::CollectSlice() {
  auto entry = passes_.upper_bound(last_segment_);
  if (entry == passes_.end()) entry = passes_.begin();
  auto& [segment, pass] = *entry;
  last_segment_ = segment;
  is_collecting_ = true;
  const Replica& replica = state_.GetReplica(segment);
  uint64_t end_block = 0;
  if (pass.next_block < replica.leaves.GetEndBlock()) {
    end_block = co_await CollectLeaves(segment, pass.next_block);
  } else {
    end_block =
        CollectPages(segment, replica.index, {pass.next_block, kSegmentBlockLimit}, slice_size_);
  }
  is_collecting_ = false;
  if (end_block < kSegmentBlockLimit) {
    pass.next_block = end_block;
  } else if (pass.must_repeat) {
    pass = {};
  } else {
    passes_.erase(entry);
  }
  if (!passes_.empty()) ScheduleSlice();
}

Task<uint64_t> IndexCollector::CollectLeaves(SegmentId segment, uint64_t first_block) {
  const LeafDirectory& leaves = state_.GetReplica(segment).leaves;
  for (uint64_t count = 0;;) {
    const auto [blocks, leaf] = leaves.FindLeaf(first_block);
    if (leaf->header.summary.HasFlag(LeafSummary::kCollectableFlag) ||
        leaves.HasPendingMutation(blocks))
      break;
    first_block = blocks.end;
    if (first_block == leaves.GetEndBlock() || ++count == slice_size_) co_return first_block;
  }
  const StatusOr<BlockRange> loaded = co_await pager_.LoadPrefix(
      segment, first_block, DivideRoundingUp(slice_size_, kPageLayersPerLeaf));
  if (!loaded.ok()) {
    co_await Sleep(loop_, kReadRetryDelay);
    co_return first_block;
  }
  while (first_block < std::min(loaded->end, state_.GetReplica(segment).leaves.GetEndBlock())) {
    const auto [blocks, leaf] = pager_.SettleLeaf(segment, first_block);
    first_block = CollectPages(segment, leaf->cached->index, blocks, UINT64_MAX);
  }
  co_return first_block;
}

uint64_t IndexCollector::CollectPages(SegmentId segment, const BlockIndex& index, BlockRange blocks,
                                      uint64_t max_page_layer_count) {
  const Replica& replica = state_.GetReplica(segment);
  const BlockIndex::Slice slice = index.ExamineSlice(
      blocks.begin, replica.layers, !replica.progress.IsComplete(), max_page_layer_count);
  blocks = IntersectRanges(blocks, slice.blocks);
  if (slice.has_hidden_record) MarkCovered("blockstore.hidden_records_collected");
  if (slice.is_compactable && is_compaction_enabled_) {
    MarkCovered("blockstore.index_compacted");
    collect_(RecordType::kCompact, segment, blocks);
  } else if (slice.has_hidden_record) {
    collect_(RecordType::kEraseHidden, segment, blocks);
  }
  return blocks.end;
}

}  // namespace petal::blockstore
