#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string>

#include "blockstore/index/leaf_directory.h"
#include "blockstore/index/location_set.h"
#include "blockstore/log/log_records.h"
#include "blockstore/space/replaced_blocks.h"

namespace petal::blockstore {

struct Replica {
  ReplicaProgress progress;
  LayerSet layers;
  std::deque<Change> changes;
  // Bounds the layers of the writes and trims in `changes` of the generation of progress.last.
  Layer highest_change_layer = 0;
  LeafDirectory leaves;
  BlockIndex index;  // The unpaged records: those from leaves.GetEndBlock() on.
  // The replica counts as absent, and remains only until its leaves have released their data.
  bool is_deleted = false;
  std::vector<IndexRecord> deferred_writes;  // Only during recovery; not in `index` yet.
  // The writes at the end of `deferred_writes` that may be abandoned, and their record counts.
  std::vector<ReplacedBlocks::Write> deferred_tail;
  ReplacedBlocks replaced_blocks;

  // Includes the blocks that pending mutations will free.
  uint64_t GetDataBlockCount() const {
    return index.GetDataBlockCount() + leaves.GetTotals().data_block_count +
           leaves.GetTotals().pending_data_block_count;
  }
};

// Everything that the log describes. It changes only by applying records, so a running store and
// its recovery share all logic.
class StoreState {
 public:
  using ReplicaMap = absl::btree_map<SegmentId, std::unique_ptr<Replica>>;

  const ReplicaMap& GetReplicas() const { return replicas_; }
  // Returns an empty replica if `segment` has none.
  const Replica& GetReplica(SegmentId segment) const;
  bool HasReplica(SegmentId segment) const { return replica_lookup_.contains(segment); }
  const std::string& GetProperties() const { return properties_; }
  const LocationSet& GetPagedLocations() const { return paged_locations_; }
  const LeafDirectory::Totals& GetLeafTotals() const { return leaf_totals_; }
  // The PendingMutation::sequence of the last mutation of a leaf.
  uint64_t GetMutationSequence() const { return mutation_sequence_; }
  // The blocks of data and of leaves.
  uint64_t GetDataBlockCount() const {
    return data_block_count_ + paged_locations_.GetCount() + leaf_totals_.pending_data_block_count;
  }
  // The blocks of all ReplacedBlocks, which GetDataBlockCount omits.
  uint64_t GetKeptBlockCount() const { return kept_block_count_; }
  // The part of GetDataBlockCount that kReservedDiskId takes.
  uint64_t GetReservedBlockCount() const { return reserved_block_count_; }
  // The log bytes that a checkpoint of the replicas takes, to within 2%.
  uint64_t GetImageSize() const {
    return image_size_ + leaf_totals_.GetImageSize() + paged_locations_.GetSize();
  }
  // The part of GetImageSize that the change logs take.
  uint64_t GetChangeLogSize() const { return change_count_ * kEncodedChangeSize; }
  // Without the cache of leaves.
  uint64_t EstimateMemorySize() const;
  // The part of it that unpaged records and deltas take.
  uint64_t EstimateLoggedMemorySize() const {
    return unpaged_memory_size_ + leaf_totals_.delta_size * 9 / 8;
  }

  // Returns false if `record` is malformed; it may then be partly applied.
  bool Apply(ByteSpan record, FreeQueue& freed);
  // For a record that replay omits, because an image of its replica follows.
  void ApplyLocationChanges(ByteSpan record, FreeQueue& freed);

  // Between these calls, writes reach an index late and sorted by page, which avoids most cache
  // misses of a replay. The state must be empty before, and only Apply may be called meanwhile.
  void BeginReplay() { is_replaying_ = true; }
  void FinishReplay(size_t thread_count);

 private:
  void AddToTotals(SegmentId segment, const Replica& replica, int sign);
  static void ApplyDeferredWrites(Replica& replica, FreeQueue& freed);
  // Frees the blocks of the writes that no owner can abandon any more.
  static void ReleaseFinalWrites(Replica& replica, FreeQueue& freed);
  void ReadLocationChanges(RecordType type, ByteReader& reader, FreeQueue& freed,
                           ReplacedBlocks& replaced);
  void ApplyRelocation(std::span<const IndexRecord> records, Replica& replica, FreeQueue& freed);
  bool ApplyLayers(const RecordHeader& header, ByteReader& reader, Replica& replica,
                   FreeQueue& freed);
  void ClearReplica(Replica& replica, FreeQueue& freed);
  void ApplyToIndex(IndexMutation mutation, std::span<const IndexRecord> records, Replica& replica,
                    FreeQueue& freed);
  bool ApplyToReplica(const RecordHeader& header, ByteReader& reader, Replica& replica,
                      FreeQueue& freed);
  bool ApplyWrite(const RecordHeader& header, ByteReader& reader, Replica& replica,
                  FreeQueue& freed);
  bool ApplyInstall(BlockRange blocks, Version version, ByteReader& reader, Replica& replica,
                    FreeQueue& freed);

  ReplicaMap replicas_;
  absl::flat_hash_map<SegmentId, Replica*> replica_lookup_;  // The same, without a search.
  Replica empty_replica_;
  std::string properties_;
  LocationSet paged_locations_;
  LeafDirectory::Totals leaf_totals_;
  uint64_t mutation_sequence_ = 0;
  uint64_t data_block_count_ = 0;  // Of unpaged records.
  uint64_t reserved_block_count_ = 0;
  uint64_t image_size_ = 0;
  uint64_t change_count_ = 0;
  uint64_t unpaged_memory_size_ = 0;
  uint64_t kept_block_count_ = 0;
  FreeQueue replaced_;  // What the present write has replaced; otherwise empty.
  bool is_replaying_ = false;
  std::vector<IndexRecord> written_records_;  // Reused by each write.
};

}  // namespace petal::blockstore
