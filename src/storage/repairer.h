#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "storage/replica.h"

namespace petal {

// One attempt to make a replica match another by pulling records from it. The replica cancels the
// attempt if its run or generation changes. An attempt that fails or is cancelled leaves the
// replica's progress truthful, so it can be repeated.
class Repairer {
 public:
  struct Source {
    StoreId store = 0;
    std::string address;
  };

  Repairer(Replica& replica, RepairUrgency urgency);

  // Closes the gap from a current replica, while the owner's writes keep arriving.
  Task<Status> Sync();

  // As Sync for a sealed replica, from a source that is complete up to the start of its run.
  Task<Status> SyncFrom(Source source);

  // Applies the last writes of a sealed source to this sealed replica, up to `target`.
  Task<Status> ReplayTail(Source source, Version target);

  // Makes this sealed replica complete at `target`, from a sealed source that holds only the writes
  // since this one left. It skips what the replica has received or copied since it returned.
  Task<Status> Merge(Source source, Version target);

  // The first part of Merge: checks the source, and returns the blocks to copy from it. The replica
  // then has an unbroken run from `version` or earlier, which is at most the source's `target`.
  Task<StatusOr<std::vector<BlockRange>>> PrepareMerge(Source source, Version target,
                                                       Version version);

  // Copies a prefix of `ranges` for a prepared merge, and returns its end. Newer writes stay.
  Task<StatusOr<uint64_t>> MergeBatch(Source source, std::vector<BlockRange> ranges);

  // Rewrites the records in `ranges` from every other replica that has the same checksum. Fails if
  // a current replica could not be asked.
  Task<Status> Heal(std::vector<BlockRange> ranges);

 private:
  // The source's content in `ranges`, at progress.last.
  struct Batch {
    std::vector<BlockRange> ranges;
    ReplicaProgress progress;
    RecordSet records;
  };

  enum class Mode { kDelta, kFullCopy, kMerge };

  Status ChooseSource();
  // A catch-up under a seal keeps its urgency.
  void LowerUrgency(RepairUrgency urgency);
  Task<CallResult> CallSource(pb::Request request);
  Task<StatusOr<pb::MissedBlocks>> ListMissed(Version run_start, std::optional<Version> merge_end);
  // Fetches a non-empty prefix of `ranges`.
  Task<StatusOr<Batch>> Fetch(std::span<const BlockRange> ranges);
  Task<Status> CloseGap();
  Task<Status> CopyMissedBlocks();
  Task<Status> CopyRanges(std::vector<BlockRange> ranges, Mode mode);
  Task<Status> InstallWhenReady(const Batch& batch, Mode mode);
  // Installs the part of `batch` from `next_block` on, and advances it.
  Status Install(const Batch& batch, Mode mode, uint64_t& next_block);
  // Repeats a mutation of the block store while that has too much pending work.
  Task<Status> RetryWhileBusy(absl::FunctionRef<Status()> mutate);
  Task<Status> ReplayWrite(pb::Tail::Write write, WriteStamp stamp, Version target);
  Task<Status> RestoreRanges(std::vector<BlockRange> ranges);

  template <typename Function>
  void UpdateProgress(Function update) {
    ReplicaProgress progress = replica_.GetProgress();
    update(progress);
    store_.GetBlocks().SetProgress(replica_.GetId(), progress);
  }

  Replica& replica_;
  LocalStore& store_;
  StorageContext& context_;
  Source source_;
  RepairUrgency urgency_;
};

}  // namespace petal
