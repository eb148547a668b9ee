#pragma once

#include <list>

#include "blockstore/index/leaf_directory.h"
#include "runtime/event_loop.h"

namespace petal::blockstore {

// The decoded records of a leaf's block and delta. The log holds every change, so none is dirty.
struct CachedLeaf {
  BlockIndex index;
  bool is_referenced = false;
  // Its block could not be read, so `index` has kLost records that the log does not hold yet.
  bool is_lost = false;
  uint64_t size = 0;
  // A very large leaf is not evicted before this time.
  Time min_eviction_time;
  SegmentId segment;
  LeafEntry entry;
  std::list<CachedLeaf>::iterator position;
};

// The resident leaves. It evicts in the order of CLOCK, and only from the event loop.
class LeafCache {
 public:
  explicit LeafCache(EventLoop& loop) : loop_(loop), eviction_timer_(loop), retry_timer_(loop) {}

  uint64_t GetSize() const { return size_; }
  bool HasSpace() const { return size_ < limit_bytes_ / 2; }
  void SetLimit(uint64_t limit_bytes);

  // Returns whether a leaf that has missed should be inserted. A full cache takes it only if it has
  // missed recently, because decoding a whole leaf costs much more than decoding one record.
  bool AdmitLeaf(SegmentId segment, BlockRange blocks);
  // Returns the records in `needed`, and unspecified others. Otherwise as InsertLeaf.
  std::optional<BlockIndex> DecodeRecords(const LeafEntry& entry, ByteSpan block,
                                          BlockRange needed);
  // Makes a leaf resident. `block` is its verified block, or empty if it has none. Returns false if
  // that or its delta is malformed.
  bool InsertLeaf(SegmentId segment, const LeafEntry& entry, ByteSpan block);
  void InsertLeaf(SegmentId segment, const LeafEntry& entry, BlockIndex index);
  // Makes a leaf resident without its block, in whose place it has a kLost record for each block
  // and group of `live_layers` within the bounds of its summary. Returns false if its delta is
  // malformed.
  bool InsertLostLeaf(SegmentId segment, const LeafEntry& entry, const LayerSet& live_layers);
  // Returns the leaf's records; none if it is not resident.
  BlockIndex RemoveLeaf(Leaf& leaf);
  // Call after changing cached.index.
  void UpdateSize(CachedLeaf& cached);

  // Exempts the present and future leaves of `blocks` from eviction.
  IndexPin PinBlocks(SegmentId segment, BlockRange blocks);
  bool IsPinned(SegmentId segment, BlockRange blocks) const;

 private:
  bool ApplyDelta(const LeafEntry& entry, BlockRange needed, BlockIndex& index);
  void RemoveExpiredPins();
  void EvictLeaves();

  EventLoop& loop_;
  std::list<CachedLeaf> leaves_;  // The next to evict is first.
  std::vector<std::pair<SegmentId, IndexPin::weak_type>> pins_;
  uint64_t size_ = 0;
  uint64_t admission_credit_ = 0;
  std::vector<uint64_t> recent_misses_;  // Hashes of leaves, each at the index that it determines.
  uint64_t limit_bytes_ = 64 * kMiB;
  FreeQueue replaced_entries_;
  Timer eviction_timer_;
  Timer retry_timer_;
};

}  // namespace petal::blockstore
