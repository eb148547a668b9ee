#pragma once

#include <map>

#include "blockstore/store_state.h"
#include "runtime/event_loop.h"

namespace petal::blockstore {

// Finds the records that no live layer sees and the pages that can be compacted, in the background.
// It examines one slice of an index at a time, and takes the replicas in turn.
class IndexCollector {
 public:
  // Called from the event loop to append a kEraseHidden or kCompact record.
  using CollectFunction = absl::AnyInvocable<void(RecordType, SegmentId, BlockRange)>;

  // A slice has about `slice_size` page layers. Examines every replica that ever had a snapshot,
  // because a crash may have interrupted its collection.
  IndexCollector(EventLoop& loop, const StoreState& state, uint64_t slice_size,
                 Duration slice_interval, CollectFunction collect);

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
  void CollectSlice();

  const StoreState& state_;
  const uint64_t slice_size_;
  const Duration slice_interval_;
  CollectFunction collect_;
  bool is_compaction_enabled_ = false;
  std::map<SegmentId, Pass> passes_;
  SegmentId last_segment_;
  Timer timer_;
};

}  // namespace petal::blockstore
