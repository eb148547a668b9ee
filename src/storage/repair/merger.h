#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/repair/outdated_blocks.h"
#include "storage/repair/repairer.h"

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

// Closes a replica's gap from a source that lacks older data, but whose run has the writes since
// the replica left. The source's records are laid over those of the replica.
class Merger final : public Repairer {
 public:
  using Repairer::Repairer;

  // Makes this sealed replica complete at `target`, the last write of the sealed source, or at its
  // own later position. It skips what the replica has received or copied since it returned. The
  // runs of `earlier_sources`, oldest first, count as part of the source's run.
  Task<Status> Merge(Version target, std::vector<EarlierSource> earlier_sources);

  // The first part of Merge: checks the source, and returns the blocks to copy from it. The replica
  // then has an unbroken run from `version` or earlier, which is at most the source's `target`.
  // Unless `is_deferred`, the source must be able to replace every abandoned block.
  Task<StatusOr<MergePlan>> PrepareMerge(Version target, Version version, bool is_deferred);

  // Copies a prefix of `ranges` for a prepared merge, and returns its end. Newer writes stay.
  Task<StatusOr<uint64_t>> MergeBatch(std::vector<BlockRange> ranges);

 private:
  Task<StatusOr<InstallBatch>> FetchBatch(std::span<const BlockRange> ranges,
                                          FetchContent content) override;
  bool BlocksRequests() const override { return true; }
  StatusOr<InstallPlan> PlanInstall(const InstallBatch& batch) override;
  // As FetchBatch, for one source. The result has every write since its progress.run_start.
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

  std::vector<EarlierSource> earlier_sources_;
  // Of a merge that this object has prepared: the start of the gap, without abandoned writes.
  std::optional<Version> merge_start_;
};

}  // namespace petal
