#include "blockstore/hidden_record_collector.h"

#include "base/coverage.h"

namespace petal::blockstore {

constexpr Duration kSliceInterval = 1ms;

HiddenRecordCollector::HiddenRecordCollector(EventLoop& loop, const StoreState& state,
                                             uint64_t slice_size, EraseFunction erase_hidden)
    : state_(state), slice_size_(slice_size), erase_hidden_(std::move(erase_hidden)), timer_(loop) {
  for (const auto& [segment, replica] : state_.GetReplicas()) {
    if (replica->layers.head > 0) StartCollection(segment);
  }
}

void HiddenRecordCollector::StartCollection(SegmentId segment) {
  next_blocks_[segment] = 0;
  ScheduleSlice();
}

void HiddenRecordCollector::ScheduleSlice() {
  timer_.StartIfIdle(kSliceInterval, [this] { CollectSlice(); });
}

void HiddenRecordCollector::CollectSlice() {
  auto& [segment, next_block] = *next_blocks_.begin();
  const Replica& replica = state_.GetReplica(segment);
  const auto [blocks, has_hidden_record] =
      replica.index.FindHidden(next_block, replica.layers, slice_size_);
  if (has_hidden_record) {
    MarkCovered("blockstore.hidden_records_collected");
    erase_hidden_(segment, blocks);
  }
  next_block = blocks.end;
  if (next_block == kSegmentBlockLimit) next_blocks_.erase(next_blocks_.begin());
  if (!next_blocks_.empty()) ScheduleSlice();
}

}  // namespace petal::blockstore
