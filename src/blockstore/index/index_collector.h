#pragma once

#include <map>

#include "blockstore/index/index_pager.h"
#include "runtime/event_loop.h"

namespace petal::blockstore {

// Finds the records that no live layer sees and the pages that can be compacted, in the background.
// It examines one slice of an index at a time, and takes the replicas in turn.
class IndexCollector {
 public:
  // Called from the event loop to append a kEraseHidden or kCompact record.
  using CollectFunction = absl::AnyInvocable<void(RecordType, SegmentId, BlockRange)>;

  // A slice has about `slice_size` page layers.
  IndexCollector(EventLoop& loop, const StoreState& state, IndexPager& pager, uint64_t slice_size,
                 Duration slice_interval, CollectFunction collect);

  // Examines every replica that ever had a snapshot, because a crash may have interrupted its
  // collection.
  void ResumeCollections();

  // See BlockStore::EnableIndexCompaction.
  void EnableCompaction();
  bool IsCompactionEnabled() const { return is_compaction_enabled_; }

  // Examines the whole replica. A pass that is in progress finishes first, so that frequent calls
  // do not starve the replica's last blocks.
  void StartCollection(SegmentId segment);

 private:
  struct Pass {
    uint64_t next_block = 0;
    bool must_repeat = false;
  };

  void ScheduleSlice();
  Task<> CollectSlice();
  // These return the block to continue at.
  Task<uint64_t> CollectLeaves(SegmentId segment, uint64_t first_block);
  uint64_t CollectPages(SegmentId segment, const BlockIndex& index, BlockRange blocks,
                        uint64_t max_page_layer_count);

  EventLoop& loop_;
  const StoreState& state_;
  IndexPager& pager_;
  const uint64_t slice_size_;
  const Duration slice_interval_;
  CollectFunction collect_;
  bool is_compaction_enabled_ = false;
  std::map<SegmentId, Pass> passes_;
  SegmentId last_segment_;
  bool is_collecting_ = false;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace petal::blockstore
