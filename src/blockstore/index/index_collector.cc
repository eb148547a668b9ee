#include "blockstore/index/index_collector.h"

#include "base/coverage.h"

namespace petal::blockstore {

IndexCollector::IndexCollector(EventLoop& loop, const StoreState& state, uint64_t slice_size,
                               Duration slice_interval, CollectFunction collect)
    : state_(state),
      slice_size_(slice_size),
      slice_interval_(slice_interval),
      collect_(std::move(collect)),
      timer_(loop) {
  for (const auto& [segment, replica] : state_.GetReplicas()) {
    if (replica->layers.head > 0) StartCollection(segment);
  }
}

void IndexCollector::EnableCompaction() {
  if (std::exchange(is_compaction_enabled_, true)) return;
  for (const auto& [segment, replica] : state_.GetReplicas()) StartCollection(segment);
}

void IndexCollector::StartCollection(SegmentId segment) {
  if (state_.GetReplica(segment).index.GetEncodedSize() == 0) return;
  Pass& pass = passes_[segment];
  pass.must_repeat = pass.next_block > 0;
  ScheduleSlice();
}

void IndexCollector::ScheduleSlice() {
  timer_.StartIfIdle(slice_interval_, [this] { CollectSlice(); });
}

void IndexCollector::CollectSlice() {
  auto entry = passes_.upper_bound(last_segment_);
  if (entry == passes_.end()) entry = passes_.begin();
  auto& [segment, pass] = *entry;
  last_segment_ = segment;
  const Replica& replica = state_.GetReplica(segment);
  const BlockIndex::Slice slice = replica.index.ExamineSlice(
      pass.next_block, replica.layers, !replica.progress.IsComplete(), slice_size_);
  if (slice.has_hidden_record) MarkCovered("blockstore.hidden_records_collected");
  if (slice.is_compactable && is_compaction_enabled_) {
    MarkCovered("blockstore.index_compacted");
    collect_(RecordType::kCompact, segment, slice.blocks);
  } else if (slice.has_hidden_record) {
    collect_(RecordType::kEraseHidden, segment, slice.blocks);
  }
  if (slice.blocks.end < kSegmentBlockLimit) {
    pass.next_block = slice.blocks.end;
  } else if (pass.must_repeat) {
    pass = {};
  } else {
    passes_.erase(entry);
  }
  if (!passes_.empty()) ScheduleSlice();
}

}  // namespace petal::blockstore
