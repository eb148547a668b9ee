#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/repair/outdated_blocks.h"
#include "storage/repair/record_fetch.h"
#include "storage/replica/change_log.h"
#include "storage/replica/replica.h"

namespace petal {

struct MergePlan {
  // The blocks to copy from the source, ascending and disjoint.
  std::vector<BlockRange> ranges;
  // The replica is not complete until these have been replaced too.
  OutdatedBlocks abandoned;
};

// A sealed replica whose run, up to `last`, precedes that of a merge's source.
struct EarlierSource {
  RepairSource source;
  Version last;
};

// One attempt to make a replica match another by pulling records from it. The replica cancels the
// attempt if its run ends. An attempt that fails or is cancelled leaves the
// replica's progress truthful, so it can be repeated.
class Repairer {
 public:
  Repairer(Replica& replica, RepairUrgency urgency);

  // Closes the gap from a current replica, while the owner's writes keep arriving.
  Task<Status> Sync();

  // As Sync for a sealed replica, from a source that is complete up to the start of its run.
  Task<Status> SyncFrom(RepairSource source);

  // Applies the last writes of a sealed source to this sealed replica, up to `target`.
  Task<Status> ReplayTail(RepairSource source, Version target);

  // Makes this sealed replica complete at `target` or at its own later position, from a sealed
  // source whose run has the writes since this one left. It skips what the replica has received or
  // copied since it returned. The runs of `earlier_sources`, oldest first, count as part of that
  // run.
  Task<Status> Merge(RepairSource source, Version target,
                     std::vector<EarlierSource> earlier_sources);

  // The first part of Merge: checks the source, and returns the blocks to copy from it. The replica
  // then has an unbroken run from `version` or earlier, which is at most the source's `target`.
  // Unless `is_deferred`, the source must be able to replace every abandoned block.
  Task<StatusOr<MergePlan>> PrepareMerge(RepairSource source, Version target, Version version,
                                         bool is_deferred);

  // Copies a prefix of `ranges` for a prepared merge, and returns its end. Newer writes stay.
  Task<StatusOr<uint64_t>> MergeBatch(RepairSource source, std::vector<BlockRange> ranges);

  // Replaces `ranges` in all layers from a source that is complete up to the start of the run.
  Task<Status> RevertBlocks(RepairSource source, std::vector<BlockRange> ranges);

  // Returns whether the source's trims should be applied before more of its data is copied.
  bool NeedsTrimsFirst() const;
  // For a prepared merge, frees the blocks of `ranges` that the source has trimmed.
  Task<Status> MergeTrims(RepairSource source, std::vector<BlockRange> ranges);

  // Gives this sealed replica a gap that ends at `last`, the last write of any replica, and zeroes
  // the ascending `trimmed_parts`.
  Task<Status> BeginSalvage(Version last, std::vector<Replacement> trimmed_parts);
  // Then replaces its ascending `parts` from a sealed source, whatever either lacks.
  Task<Status> SalvageParts(RepairSource source, std::vector<Replacement> parts);

 private:
  enum class Mode { kDelta, kBelowDeltaCursor, kFullCopy, kMerge, kSalvage };

  // A batch, and the records of this replica that it replaces.
  struct InstallBatch : RecordBatch {
    std::vector<Replacement> replacements;
  };

  Status ChooseSource();
  // Restoring redundancy goes before rebalancing, and a move may become either at any time.
  RepairUrgency GetUrgency() const;
  // A catch-up under a seal keeps its urgency.
  void LowerUrgency(RepairUrgency urgency);
  Task<StatusOr<pb::MissedBlocks>> ListMissed(Gap gap, Version run_start,
                                              std::optional<Version> merge_end);
  // Fetches a non-empty prefix of `ranges`.
  Task<StatusOr<RecordBatch>> Fetch(std::span<const BlockRange> ranges,
                                    FetchContent content = FetchContent::kData);
  // As Fetch, for all that the batch replaces in `mode`.
  Task<StatusOr<InstallBatch>> FetchForInstall(std::span<const BlockRange> ranges, Mode mode,
                                               FetchContent content = FetchContent::kData);
  // As Fetch, for a merge. The result has every write since its progress.run_start.
  Task<StatusOr<InstallBatch>> FetchRun(RepairSource source, std::span<const BlockRange> ranges,
                                        FetchContent content);
  // Adds the runs of earlier_sources_ to a prefix of `batch`, and drops the rest.
  Task<Status> AddEarlierRuns(InstallBatch& batch, FetchContent content);
  // Returns the blocks whose changes above `from` may not be on the history of `target`.
  StatusOr<OutdatedBlocks> FindAbandonedBlocks(Version from, Version target) const;
  // Returns the blocks of `ranges` that a merge replaces, except those that an interrupted one has.
  Task<StatusOr<std::vector<BlockRange>>> ListUnmergedBlocks(std::vector<BlockRange> ranges);
  // Fails unless a merge from the source would replace all of `abandoned`.
  Task<Status> CheckReplacement(OutdatedBlocks abandoned);
  Task<Status> CloseGap();
  Task<Status> CopyMissedBlocks();
  // Copies what the blocks below the delta cursor have missed since an earlier run copied them.
  Task<Status> UpdateCopiedBlocks();
  bool MayStoreDeltaCursor() const;
  void SetDeltaCursor(uint64_t block);
  void AdvanceCopyCursor(uint64_t block);
  // For a catch-up, which may copy writes that this replica has not logged.
  void ForgetDeltaCursor();
  Task<Status> CopyRanges(std::vector<BlockRange> ranges, Mode mode);
  // Frees the blocks of `ranges` that the source has trimmed, and transfers no data.
  Task<Status> CopyTrims(std::vector<BlockRange> ranges, Mode mode);
  Task<Status> InstallWhenReady(const InstallBatch& batch, Mode mode);
  // Installs the next blocks of `batch`, from `next_block` on, as one transfer. Returns their end.
  Task<StatusOr<uint64_t>> InstallTransfer(const InstallBatch& batch, Mode mode,
                                           uint64_t next_block);
  // Installs the part of `batch` in `blocks`, and advances blocks.begin.
  Status Install(const InstallBatch& batch, Mode mode, BlockRange& blocks);
  // Returns the parts of `replacements` that lie below all records of this replica.
  std::vector<Replacement> ExcludeOwnRecords(std::span<const Replacement> replacements) const;
  // Adds to `records` the tombstones that hide this replica's data below `part`.
  void AddTombstones(const Replacement& part, std::vector<BlockRecord>& records) const;
  Task<Status> ReplayWrite(pb::Tail::Write write, WriteStamp stamp, Version target);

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
  std::vector<EarlierSource> earlier_sources_;
  // Of a merge that this object has prepared: the start of the gap, without abandoned writes.
  std::optional<Version> merge_start_;
  RepairUrgency urgency_;
};

}  // namespace petal
