#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/repair/record_fetch.h"
#include "storage/replica/change_log.h"
#include "storage/replica/replica.h"

namespace petal {

// A batch, and the records of the repaired replica that it replaces.
struct InstallBatch : RecordBatch {
  std::vector<Replacement> replacements;
};

// Removes the blocks below `end` from the front of `ranges`.
void RemovePrefix(std::span<BlockRange>& ranges, uint64_t end);

// As FetchRecords. It also applies the source's layers to `replica`, because the source has freed
// the records that only its deleted snapshots saw. Unless asked for the history, it applies
// SubstituteOwnRecords.
Task<StatusOr<RecordBatch>> FetchForReplica(Replica& replica, RepairSource source,
                                            std::span<const BlockRange> ranges,
                                            RepairUrgency urgency,
                                            FetchContent content = FetchContent::kData,
                                            bool accepts_logged_writes = false);

// One attempt to make a replica match another by pulling records from it, within the repair budget.
// Each subclass decides what a batch replaces: see sync.cc, merger.h and salvage.cc.
//
// The replica cancels the attempt if its run ends. An attempt that fails or is cancelled leaves the
// replica's progress truthful, so it can be repeated.
class Repairer {
 public:
  Repairer(Replica& replica, RepairSource source, RepairUrgency urgency);
  virtual ~Repairer() = default;

  // Returns whether the source's trims should be applied before more of its data is copied.
  bool NeedsTrimsFirst() const;
  // Frees the blocks of `ranges` that the source has trimmed, and transfers no data.
  virtual Task<Status> CopyTrims(std::vector<BlockRange> ranges);
  // Returns the blocks that have made the last install fail: the source has lost them, and this
  // replica may hold their only intact copy.
  const std::vector<BlockRange>& GetUnprovenBlocks() const { return unproven_blocks_; }

 protected:
  struct InstallPlan {
    // Ascending and disjoint.
    std::vector<Replacement> parts;
    // The replica's records below a part stay, and tombstones hide those that the batch lacks.
    bool is_overlay = false;
    bool logs_change = true;
  };

  // Fetches a non-empty prefix of `ranges`. By default, the batch replaces it in all layers.
  virtual Task<StatusOr<InstallBatch>> FetchBatch(std::span<const BlockRange> ranges,
                                                  FetchContent content);
  // Returns whether the replica must have applied the source's last write before it installs
  // `batch`. Data from a write that it has not logged could not be reverted later.
  virtual bool MustReachSource(const InstallBatch& /*batch*/) const { return true; }
  // Returns whether requests wait for this repair, so that it may take the last free space.
  virtual bool BlocksRequests() const { return urgency_ == RepairUrgency::kBlocking; }
  // Fails if `batch` is outdated. It is called again for each transfer of the batch.
  virtual StatusOr<InstallPlan> PlanInstall(const InstallBatch& batch) = 0;
  virtual Status PreparePart(BlockRange /*blocks*/) { return absl::OkStatus(); }
  // The blocks of the present part or batch, which ends at `end`, have been installed.
  virtual void FinishPart(uint64_t /*end*/) {}
  virtual void FinishBatch(uint64_t /*end*/) {}

  // Restoring redundancy goes before rebalancing, and a move may become either at any time.
  RepairUrgency GetUrgency() const;
  Task<StatusOr<InstallBatch>> FetchBatchFrom(RepairSource source,
                                              std::span<const BlockRange> ranges,
                                              FetchContent content);
  Task<StatusOr<pb::MissedBlocks>> ListMissed(Gap gap, Version run_start,
                                              std::optional<Version> merge_end);
  // Returns `ranges` without the blocks that a delta has already copied in this run.
  std::vector<BlockRange> OmitSyncedBlocks(std::vector<BlockRange> ranges) const;
  Task<Status> CopyRanges(std::vector<BlockRange> ranges);
  Task<Status> InstallWhenReady(const InstallBatch& batch);

  // Fails unless the replica has logged all its writes after `position`, the version of `batch`.
  Status CheckPosition(const InstallBatch& batch, Version position) const;
  // Returns the parts of `replacements` that the replica's writes after `position` have left.
  std::vector<Replacement> ListReplacedParts(std::vector<Replacement> replacements,
                                             std::optional<Version> position) const;
  // Call it before an install, after which the replica holds more than the records of its run.
  void SetKeepsRunRecords(bool keeps_run_records);
  // For a catch-up, which may copy writes that this replica has not logged.
  void ForgetDeltaCursor();

  template <typename Function>
  void UpdateProgress(Function update) {
    ReplicaProgress progress = replica_.GetProgress();
    update(progress);
    store_.GetBlocks().SetProgress(replica_.GetId(), progress);
  }

  Replica& replica_;
  LocalStore& store_;
  StorageContext& context_;
  RepairSource source_;
  RepairUrgency urgency_;

 private:
  // Installs the next blocks of `batch`, from `next_block` on, as one transfer. Returns their end.
  Task<StatusOr<uint64_t>> InstallTransfer(const InstallBatch& batch, uint64_t next_block);
  // Fails if one of `parts` would be replaced by one of batch.unproven_records.
  Status CheckUnprovenRecords(const InstallBatch& batch, std::span<const Replacement> parts);
  // Installs the part of `batch` in `blocks`, and advances blocks.begin.
  Status Install(const InstallBatch& batch, BlockRange& blocks);
  // Adds to `records` the tombstones that hide this replica's data below `part`.
  void AddTombstones(const Replacement& part, std::vector<BlockRecord>& records) const;

  std::vector<BlockRange> unproven_blocks_;
};

}  // namespace petal
