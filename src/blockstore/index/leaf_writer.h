#pragma once

#include <absl/functional/function_ref.h>

#include "blockstore/index/index_view.h"
#include "blockstore/index/leaf_cache.h"
#include "blockstore/log/log_writer.h"

namespace petal::blockstore {

// Builds the log records that change leaves, and keeps the cache equal to their result. Its
// functions may replace any resident leaf of the replica, but leave all resident blocks resident.
class LeafWriter {
 public:
  // What it needs of the store.
  class Backend {
   public:
    // Returns `count` locations, or none if the store cannot spare them. They replace
    // `replaced_count` others.
    virtual std::vector<Location> AllocateLeafBlocks(uint64_t count, uint64_t replaced_count) = 0;
    // Finishes `record`, applies it to the state, and appends it to the log.
    virtual void CommitIndexRecord(ByteVector& record) = 0;
    // The next record adds `locations` to the location set.
    virtual void HandleAddedLocations(std::span<const Location> locations) = 0;
    // A lost leaf has been replaced, so no leaf names the data of its block any more.
    virtual void HandleLostLeaf() = 0;
    virtual void RemoveReplica(SegmentId segment) = 0;

   protected:
    ~Backend() = default;
  };

  LeafWriter(const StoreState& state, LogWriter& log, LeafCache& cache, Backend& backend,
             size_t max_leaf_size)
      : state_(state), log_(log), cache_(cache), backend_(backend), max_leaf_size_(max_leaf_size) {}

  // Returns the whole pages that SettleLeaf needs, or nullopt if it needs a resident leaf.
  std::optional<BlockRange> FindSettledBlocks(SegmentId segment, const LeafEntry& entry) const;
  // Applies the pending mutations of a leaf to `index`, which is the cached one if the leaf is
  // resident. `before_mutation` gets the sequence of each, and UINT64_MAX after the last.
  void SettleLeaf(SegmentId segment, const LeafEntry& entry, BlockIndex& index,
                  absl::FunctionRef<void(uint64_t)> before_mutation);
  // Writes a resident, settled leaf to new blocks, which empties its delta. If the device is full,
  // it moves the records to the delta if `is_damaged`.
  void RewriteLeaf(SegmentId segment, const LeafEntry& entry, bool is_damaged);
  // Returns whether RewriteLeaf can empty the delta.
  bool IsStorable(const LeafEntry& entry) const;
  // Moves the lowest records of the replica's unpaged index to a new leaf. Returns false if they
  // are too few for that, or the device is full.
  bool AppendLeaf(SegmentId segment);
  // Removes a deleted replica whose leaves are empty.
  void RemoveReplica(SegmentId segment);
  // Removes `locations`, which no leaf takes or names, from the location set.
  void FreeOrphans(std::vector<Location> locations);

 private:
  struct NewLeaf {
    BlockRange blocks;
    ByteVector bytes;
    BlockIndex index;
  };

  size_t GetMaxLeafSize(BlockRange blocks) const;
  // Other leaves have their records in the delta.
  bool NeedsBlock(BlockRange blocks, size_t leaf_size) const;
  // As FindPatchEnd, but the patch is also within GetMaxLeafSize.
  uint64_t FindLeafEnd(const IndexView& index, BlockRange blocks, size_t max_size) const;
  // Moves changes_ to record_.
  void AppendLocationChanges();
  bool ShouldRewrite(const Leaf& leaf) const;
  // Returns false, and does nothing, if that would move over `max_delta_size` bytes to deltas.
  bool TryRewrite(SegmentId segment, const LeafEntry& entry, size_t max_delta_size);
  // Returns `entry`, which takes `size` bytes, and the neighbors to merge it with, ascending.
  std::vector<LeafEntry> ListMergedLeaves(SegmentId segment, const LeafEntry& entry, size_t size);
  static NewLeaf CopyRecords(const IndexView& index, BlockRange blocks);
  std::vector<NewLeaf> DivideRecords(const IndexView& index, BlockRange blocks, size_t size) const;
  // `locations` has the blocks of the leaves that need one, or is empty.
  void CommitLeaves(SegmentId segment, std::span<const NewLeaf> leaves,
                    std::span<const Location> locations);
  void CacheLeaf(SegmentId segment, NewLeaf& leaf);

  const StoreState& state_;
  LogWriter& log_;
  LeafCache& cache_;
  Backend& backend_;
  const size_t max_leaf_size_;
  // The content of the next record.
  LocationChanges changes_;
  ByteVector patches_;
  FreeQueue freed_;
  ByteVector record_;
};

}  // namespace petal::blockstore
