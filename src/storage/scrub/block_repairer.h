#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <set>
#include <span>
#include <vector>

#include "protocol/range_set.h"
#include "storage/repair/lost_records.h"
#include "storage/repair/record_fetch.h"
#include "storage/replica/replica.h"

namespace petal {

// Shortens `ranges` to `max_count` records, or to more if the further ones are lost. The index of
// the first block must be resident.
void LimitToStep(const BlockStore& blocks, SegmentId segment, uint64_t max_count,
                 std::vector<BlockRange>& ranges);

// Shortens `ranges` to one transfer, and returns its damaged records.
Task<StatusOr<std::vector<BlockRecord>>> FindDamagedRecords(const Replica& replica,
                                                            std::vector<BlockRange>& ranges);

using DamageVisitor = absl::FunctionRef<Task<Status>(std::vector<BlockRecord>& damaged)>;
// Calls `visit` with the damaged records of each transfer of `blocks`, until it fails.
Task<Status> VisitDamagedRecords(const Replica& replica, RangeSet blocks, DamageVisitor visit);

// Rewrites the `damaged` records whose data an abandoned write on `store` has replaced, and removes
// them. That data may be the last intact copy.
Task<Status> RestoreOwnReplacedRecords(LocalStore& store, SegmentId segment,
                                       std::vector<BlockRecord>& damaged);

// Rewrites the `damaged` records that `source` has intact, and removes them. Returns whether the
// source may have another one: it had a read error, or its content is unproven.
Task<StatusOr<bool>> RestoreFromSource(LocalStore& store, RepairSource source, SegmentId segment,
                                       UnprovenContent unproven_content,
                                       std::vector<BlockRecord>& damaged);

// Why a later attempt may restore more records.
struct RestoreFailures {
  // They have not answered, and are not asked again.
  std::set<StoreId> silent_stores;
  // A replica that the leader could drop has failed to read a block, or cannot prove it current.
  bool is_inconclusive = false;
};

// Rewrites the kDamaged and kLost `records` of a replica on `store` from the other replicas in
// `view` that have them intact, and returns those that are still damaged.
Task<std::vector<BlockRecord>> RestoreRecords(LocalStore& store, SegmentView view,
                                              std::vector<BlockRecord> records,
                                              RestoreFailures& failures);

// If `blocks` begin with a lost run that exceeds a step, rebuilds the index of a prefix from the
// other replicas in `view`. Returns the leading part that none of them can change, if that still
// exceeds a step. Otherwise the result is empty, and the caller's next step needs the first block.
Task<BlockStore::RangeEnd> RestoreLostRun(LocalStore& store, SegmentView view, BlockRange blocks,
                                          RestoreFailures& failures);

// The damaged blocks of one replica. It asks the other replicas for them, offline ones too, until
// they are restored or overwritten. Heartbeats report them, and the leader drops no replica of the
// segment before all have answered.
class BlockRepairer {
 public:
  explicit BlockRepairer(Replica& replica);

  // Returns the blocks of `replica` that may have been damaged when its store was last stopped.
  static std::vector<BlockRange> LoadDamage(const Replica& replica);

  void AddDamagedBlocks(BlockRange blocks);
  // Some of `blocks` may be damaged.
  void AddSuspectBlocks(BlockRange blocks);
  // Call it once a write to `layer` is stored.
  void HandleWrite(BlockRange blocks, Layer layer);
  void HandleViewChange();

  void ReportDamage(pb::ServerHeartbeat::Store& heartbeat);
  bool HasDamage() const { return !damaged_.IsEmpty(); }
  // Every other replica has answered several times that it lacks the damaged blocks.
  bool IsLost() const;
  // There is damage for which no pass has ended, or that no heartbeat has reported since.
  bool HasUnreportedDamage() const { return HasDamage() && !is_reported_; }

 private:
  void InsertBlocks(BlockRange blocks);
  void SchedulePass(Duration delay);
  void Wake();
  Task<> Run();
  Task<> VerifySuspectBlocks();
  // Verifies each damaged block again, and asks the other replicas for it.
  Task<> RunPass();
  void SaveDamage() const;

  Replica& replica_;
  LocalStore& store_;
  EventLoop& loop_;
  RangeSet damaged_;
  // `damaged_` includes whole groups, and so blocks that no pass has seen damaged.
  bool has_groups_ = false;
  // Reported since the present step of a pass began, which may have read them earlier.
  RangeSet reported_during_step_;
  bool is_in_pass_ = false;
  RangeSet suspects_;
  // The writes to `written_layer_` that have overlapped `damaged_` since the last new damage.
  RangeSet written_;
  Layer written_layer_ = 0;
  // The records that the last pass could not restore.
  uint64_t unrestored_count_ = 0;
  // Since the last new damage: the passes that have ended, and the consecutive ones in which every
  // other replica answered.
  int pass_count_ = 0;
  int conclusive_pass_count_ = 0;
  // As above, but an inconclusive answer counts too.
  int answered_pass_count_ = 0;
  bool has_new_damage_ = false;
  bool is_reported_ = false;
  Duration retry_delay_ = Duration::zero();
  Time pass_time_ = Time::max();
  std::function<void(bool)> wake_;
  TaskScope tasks_;
};

}  // namespace petal
