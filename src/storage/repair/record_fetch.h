#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "storage/local_store.h"

namespace petal {

// The replica on another store from which a repair pulls.
struct RepairSource {
  StoreId store = 0;
  std::string address;
};

// The source's content in `ranges`, at progress.last.
struct RecordBatch {
  std::vector<BlockRange> ranges;
  ReplicaProgress progress;
  LayerSet layers;
  RecordSet records;
  // With its history, or from a source that holds only its run. `records` omit most of their
  // tombstones.
  std::vector<ZeroRun> zero_runs;
  // See pb::Records::has_logged_writes.
  bool has_logged_writes = false;
  // Its history: the changes that overlap `ranges`, and the delta cursor in `progress`.
  std::vector<Change> changes;
  // The kLost records whose content the fetching replica may hold. They must not replace its own.
  std::vector<BlockRecord> unproven_records;
};

// The index is the records without their data.
enum class FetchContent { kData, kDataAndHistory, kIndex, kIndexAndHistory };

Task<CallResult> CallSource(LocalStore& store, const RepairSource& source, SegmentId segment,
                            pb::Request request);

// Fetches a non-empty prefix of `ranges` for a replica on `store`.
Task<StatusOr<RecordBatch>> FetchRecords(LocalStore& store, RepairSource source, SegmentId segment,
                                         std::span<const BlockRange> ranges, RepairUrgency urgency,
                                         FetchContent content = FetchContent::kData,
                                         bool accepts_logged_writes = false);

// Repeats a mutation of the block store while that has too much pending work.
Task<Status> RetryWhileBusy(LocalStore& store, absl::FunctionRef<Status()> mutate);

}  // namespace petal
