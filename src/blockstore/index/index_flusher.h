#pragma once

#include "blockstore/index/index_pager.h"
#include "blockstore/space/space_manager.h"

namespace petal::blockstore {

// Keeps the memory of a store's indexes within a limit. The logged records, which are the unpaged
// ones and the deltas, get a quarter of it. Beyond that, a cyclic sweep moves them to leaves. The
// cache gets what the other parts leave. See docs/block-index.md.
class IndexFlusher {
 public:
  IndexFlusher(EventLoop& loop, const StoreState& state, IndexPager& pager, SpaceManager& space)
      : loop_(loop), state_(state), pager_(pager), space_(space), timer_(loop) {}

  // See BlockStore::LimitIndexMemory.
  void SetMemoryLimit(uint64_t limit_bytes);
  // Call after each record.
  void HandleRecord();

 private:
  // What one step has done.
  struct Step {
    uint64_t examined_count = 0;
    uint64_t flushed_count = 0;
    uint64_t flushed_size = 0;
    // Twice the growth since the last step, so that no rate of writes outruns the sweep.
    uint64_t due_size = 0;

    bool IsFinished() const;
  };

  uint64_t GetLoggedLimit() const;
  void RunStep();
  // Advances next_block_. Returns false if the replica has nothing more to flush.
  bool FlushNextLeaf(const Replica& replica, Step& step);

  EventLoop& loop_;
  const StoreState& state_;
  IndexPager& pager_;
  SpaceManager& space_;
  std::optional<uint64_t> limit_bytes_;
  // Where the sweep continues. It has finished `segment_` if next_block_ is empty.
  SegmentId segment_;
  std::optional<uint64_t> next_block_ = 0;
  bool has_sweep_flushed_ = false;
  uint64_t logged_size_after_step_ = UINT64_MAX;
  // After a sweep that could flush nothing.
  Time resume_time_;
  Timer timer_;
};

}  // namespace petal::blockstore
