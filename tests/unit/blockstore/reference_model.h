#pragma once

#include <map>

#include "blockstore/block_store.h"

namespace petal::blockstore {

struct ModelRecord {
  RecordKind kind = RecordKind::kZero;
  uint64_t value = 0;  // See MakeBlocks. 0 unless the kind is kData.
  uint32_t checksum = 0;

  friend bool operator==(const ModelRecord&, const ModelRecord&) = default;
};

using ModelRecords = std::map<std::pair<uint64_t, Layer>, ModelRecord>;  // By (block, layer).

// The contract of block_store.h for one replica, record by record. It frees hidden records at once.
struct ModelReplica {
  void Write(const WriteStamp& stamp, BlockRange blocks, const ModelRecords& written);
  void Zero(const WriteStamp& stamp, BlockRange blocks);
  void Install(BlockRange blocks, LayerRange range, ModelRecords installed, bool log_change);
  void SetProgress(const ReplicaProgress& new_progress);
  void EraseHidden(BlockRange blocks = {0, kSegmentBlockLimit});

  // Returns records.end() if `block` has no record at or below `layer`.
  ModelRecords::const_iterator FindVisible(uint64_t block, Layer layer) const;
  bool HasLiveLayer(Layer begin, Layer end) const;
  // Returns whether the store must refuse a Write or Zero because of a logged change above it.
  bool IsBelowLoggedChange(Layer layer, BlockRange blocks, ChangeKind kind) const;
  uint64_t CountDataBlocks() const;
  // Returns whether each live layer sees for each block a kLost record, or what it sees in
  // `expected`. Data may appear as kDamaged, with its checksum.
  bool ShowsOnlyContentOf(const ModelReplica& expected) const;

  friend bool operator==(const ModelReplica&, const ModelReplica&) = default;

  ReplicaProgress progress;
  LayerSet layers;
  std::deque<Change> changes;
  ModelRecords records;
};

struct ModelStore {
  friend bool operator==(const ModelStore&, const ModelStore&) = default;

  std::string properties;
  std::map<SegmentId, ModelReplica> replicas;
};

ModelRecord MakeDataRecord(SegmentId segment, uint64_t block, uint64_t value);

}  // namespace petal::blockstore
