#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "blockstore/index/leaf_reader.h"
#include "blockstore/index/leaf_writer.h"

namespace petal::blockstore {

// Gives access to the indexes of a store, whose leaves it reads on demand. See docs/block-index.md.
//
// A mutation never waits for a leaf: it stays pending until the leaf is resident, and is then
// settled. A lookup that misses keeps its position among the pending mutations.
//
// A leaf without an intact copy shows kLost records. Only a mutation or the flush of its delta
// makes those durable, because a later read may succeed.
class IndexPager {
 public:
  // Receives a part of the visited blocks, and must not call the pager.
  using IndexVisitor = absl::AnyInvocable<void(const IndexView&, BlockRange)>;

  static constexpr uint64_t kPrefixLeafCount = 16;

  IndexPager(DeviceIo io, const StoreState& state, LogWriter& log, LeafWriter::Backend& backend,
             size_t max_leaf_size);

  LeafCache& GetCache() { return cache_; }
  LeafWriter& GetWriter() { return writer_; }
  uint64_t GetReadCount() const { return read_count_; }
  // The leaves that it has rewritten because of a damaged copy, or has found lost.
  uint64_t GetDamagedLeafCount() const { return repair_count_ + lost_leaves_.size(); }
  // See BlockStore::TakeLostRanges.
  std::vector<std::pair<SegmentId, BlockRange>> TakeLostRanges() {
    return std::exchange(lost_ranges_, {});
  }
  // The calls of RewriteLeaf that wait for a read.
  uint64_t GetPendingRewriteCount() const { return pending_rewrite_count_; }
  std::optional<Time> GetOldestReadTime() const;

  // Shows `visitor` the records of `blocks` as they are now, in parts and in any order, and then
  // calls `on_done`. It calls them before it returns, unless it has to read a leaf.
  void VisitIndex(SegmentId segment, BlockRange blocks, IndexVisitor visitor,
                  StatusCallback on_done);

  // Returns the longest resident prefix of `blocks`.
  BlockRange GetResidentPrefix(SegmentId segment, BlockRange blocks) const;
  bool IsResident(SegmentId segment, BlockRange blocks) const {
    return GetResidentPrefix(segment, blocks) == blocks;
  }
  // Requires IsResident. The result is valid until the next mutation or call of the pager.
  IndexView GetView(SegmentId segment, BlockRange blocks);
  // Returns the leaf of `block`, which must be resident, after applying its pending mutations.
  LeafEntry SettleLeaf(SegmentId segment, uint64_t block);

  // See the BlockStore methods GetIndexPrefix, LoadIndex and RequestIndex.
  BlockRange GetPrefix(SegmentId segment, BlockRange blocks,
                       uint64_t max_leaf_count = kPrefixLeafCount) const;
  void LoadIndex(SegmentId segment, BlockRange blocks, BlockStore::IndexCallback on_done);
  Status RequestIndex(SegmentId segment, BlockRange blocks);
  IndexPin PinBlocks(SegmentId segment, BlockRange blocks) {
    return cache_.PinBlocks(segment, blocks);
  }
  // See index_loading.h.
  Task<Status> LoadBlocks(SegmentId segment, BlockRange blocks);
  Task<StatusOr<BlockRange>> LoadPrefix(SegmentId segment, uint64_t first_block,
                                        uint64_t max_leaf_count = kPrefixLeafCount);

  // Call after each mutation of `segment`.
  void HandleMutation(SegmentId segment);
  // See LeafWriter::RewriteLeaf. Reads the leaf of `block` first if necessary. With
  // `is_damaged`, a lost leaf is only evicted, so that its next use reads it again.
  void RewriteLeaf(SegmentId segment, uint64_t block, bool is_damaged);

 private:
  // A call of VisitIndex that waits for leaves.
  struct Lookup {
    BlockRange blocks;
    uint64_t sequence = 0;  // It sees the mutations up to this one.
    uint64_t missing_leaf_count = 0;
    Status status;
    IndexVisitor visitor;
    StatusCallback on_done;
  };

  // Nothing changes or removes a leaf while it is read, because that requires a resident one.
  struct LeafRead {
    SegmentId segment;
    LeafEntry entry;
    Time start_time;
    bool is_rewrite_requested = false;
    bool is_damaged = false;
    absl::InlinedVector<std::shared_ptr<Lookup>, 1> lookups;  // Oldest first.
  };

  const LeafDirectory& GetDirectory(SegmentId segment) const {
    return state_.GetReplica(segment).leaves;
  }
  // Returns the read of the leaf of `block`, which it starts if necessary. Returns null if the leaf
  // needs none, and then settles it. Sets `entry` to the leaf.
  LeafRead* FetchLeaf(SegmentId segment, const LeafDirectory& directory, uint64_t block,
                      LeafEntry& entry);
  Task<> RunRead(std::list<LeafRead>::iterator position);
  // These serve the lookups, and settle the leaf. They return false if it is malformed.
  bool UseLeafBlock(const LeafRead& read, ByteSpan block);
  bool UseLostLeaf(const LeafRead& read);
  void ServeLookups(const LeafRead& read, BlockIndex& index);
  void RunCompletions();
  void ReleaseRequestedPins();
  // Settles the mutations that span many leaves, a few leaves at a time.
  void ScheduleBacklog(Duration delay);
  void AdvanceBacklog();
  // Returns a block with a pending mutation whose leaf is not being read.
  std::optional<uint64_t> FindBacklogBlock(const LeafDirectory& directory) const;

  const DeviceIo io_;
  const StoreState& state_;
  LogWriter& log_;
  LeafCache cache_;
  LeafWriter writer_;
  std::list<LeafRead> reads_;  // Oldest first.
  absl::flat_hash_map<const Leaf*, LeafRead*> reads_by_leaf_;
  uint64_t read_count_ = 0;
  uint64_t repair_count_ = 0;
  // The first location and the checksum of each leaf that it has found lost.
  std::set<std::pair<Location, uint32_t>> lost_leaves_;
  std::vector<std::pair<SegmentId, BlockRange>> lost_ranges_;
  uint64_t pending_rewrite_count_ = 0;
  uint64_t handled_sequence_;
  std::set<SegmentId> backlog_;
  Timer backlog_timer_;
  std::deque<Callback> completions_;
  Timer completion_timer_;
  std::deque<std::pair<Time, IndexPin>> requested_pins_;  // With their expiry times, ascending.
  Timer pin_timer_;
  TaskScope tasks_;
};

}  // namespace petal::blockstore
