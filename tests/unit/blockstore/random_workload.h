#pragma once

#include <functional>

#include "base/coverage.h"
#include "unit/blockstore/reference_model.h"
#include "unit/blockstore/store_host.h"

namespace petal::blockstore {

// Applies random operations to a store and to the reference model, and reports every difference as
// a test failure. The seed also chooses the store's limits and the mix of operations.
class RandomWorkload {
 public:
  // With kPaged, the store gets tiny leaves and memory limits, after some operations without them.
  enum class IndexMode { kResident, kPaged };

  explicit RandomWorkload(uint64_t seed, bool uses_intent_log = false,
                          IndexMode index_mode = IndexMode::kResident);

  StoreHost& GetHost() { return host_; }
  // From now on, data may read as damaged.
  void AllowDamage() { is_damage_allowed_ = true; }
  // From now on, mutations keep to the order of layers that RecordKind::kLost relies on.
  void KeepLayerOrder() { keeps_layer_order_ = true; }
  // Despite KeepLayerOrder, writes may be in any layer, and installs may begin and end in any.
  void AllowAnyEndLayer() { allows_any_end_layer_ = true; }
  // From now on, RunOperations calls BlockStore::EnableReplacedBlocks.
  void KeepReplacedBlocks() { keeps_replaced_blocks_ = true; }
  // From now on, RunOperations calls BlockStore::EnableCommitPairs.
  void UseCommitPairs() { uses_commit_pairs_ = true; }

  void RunOperations(uint64_t count);
  void SetProperties();
  // Makes everything durable. Recovery must then keep all of it.
  void WaitDurable();
  // Checks that the reopened store holds a prefix of the mutations, with all that were confirmed.
  void CheckRecovery();
  // Makes the store's kLost records durable, and takes them into the model, which is exact again.
  void AdoptLostRecords();
  // Checks that the store frees exactly the hidden records, and answers queries as the model does.
  void CheckQuiescentState();

 private:
  using Mutation = std::function<void(ModelStore&)>;

  SegmentId DrawSegment();
  BlockRange DrawBlocks(uint64_t max_count);
  Layer DrawLiveLayer(SegmentId segment);
  WriteStamp DrawStamp(SegmentId segment);
  const ModelReplica& GetReplica(SegmentId segment) const;

  void RecordMutation(Mutation mutation);
  void ConfirmMutations(uint64_t count);
  // Returns whether CheckLayerOrder may have given `status` to a mutation up to `last_layer`.
  bool IsLayerOrderError(const Status& status, SegmentId segment, BlockRange blocks,
                         Layer last_layer);
  // Returns whether the change log or a lost record prevents a Write or Zero, and checks `status`.
  bool CheckOrderRefusal(const Status& status, SegmentId segment, const Change& change);
  void RaiseHighestLayer(SegmentId segment, Layer layer) {
    highest_layers_[segment] = std::max(highest_layers_[segment], layer);
  }
  bool CheckAdmission(const Status& status, uint64_t data_block_count);
  bool OverlapsTrimWithoutGap(SegmentId segment, BlockRange blocks);
  void Write(SegmentId segment);
  void Zero(SegmentId segment);
  void Install(SegmentId segment);
  void SetProgress(SegmentId segment);
  void SetLayers(SegmentId segment);
  void StartRead(SegmentId segment);
  void StartWaitDurable();
  void CheckQueries(SegmentId segment);
  ModelStore ReadStore();
  bool MatchesDespiteDamage(const ModelStore& damaged, const ModelStore& expected) const;

  StoreHost host_;
  Random& random_;
  const uint64_t segment_count_;
  const uint64_t block_limit_;
  const uint64_t max_write_blocks_;
  const double removal_probability_;  // Scales the operations that shrink the state.
  const double wait_probability_;
  const bool uses_intent_log_;
  const IndexMode index_mode_;
  const uint64_t initial_lost_leaf_count_ = GetCoverageCounts()["blockstore.leaf_lost"];
  bool is_damage_allowed_ = false;
  bool keeps_layer_order_ = false;
  bool allows_any_end_layer_ = false;
  bool keeps_replaced_blocks_ = false;
  bool uses_commit_pairs_ = false;
  // Their tombstones depend on the records below them. Repair installs nothing below these trims,
  // and the store refuses writes there only while its change log has them.
  std::map<SegmentId, std::vector<BlockRange>> trims_without_gap_;
  // Of all records and tombstones that each replica has ever had.
  std::map<SegmentId, Layer> highest_layers_;
  uint64_t next_value_ = 1;
  ModelStore model_;
  ModelStore confirmed_model_;
  uint64_t confirmed_count_ = 0;
  uint64_t confirmed_commit_counter_ = 0;
  std::deque<Mutation> unconfirmed_mutations_;
};

}  // namespace petal::blockstore
