#include "storage/repair/abandoned_blocks.h"

#include <algorithm>

#include "base/coverage.h"
#include "storage/repair/lost_records.h"
#include "storage/repair/record_fetch.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

// Fails if `store` keeps the data of a record that is damaged on `source`. The fetch has then made
// the source restore it. Otherwise it returns the checksums of the source's data, ascending.
Task<StatusOr<std::vector<uint32_t>>> VerifySource(LocalStore& store, RepairSource source,
                                                   SegmentId segment,
                                                   std::vector<BlockRange> ranges) {
  std::vector<uint32_t> checksums;
  while (!ranges.empty()) {
    PETAL_CO_ASSIGN_OR_RETURN(
        const RecordBatch batch,
        co_await FetchRecords(store, source, segment, ranges, RepairUrgency::kDelta));
    if (!batch.progress.IsComplete()) co_return absl::UnavailableError("the source has a gap");
    // Such a record has no checksum that could show whether it needs the data.
    if (!ListLostBlocks(batch.records.records).empty())
      co_return absl::UnavailableError("the source has lost a part of its index");
    Future<StatusOr<RecordSet>> read(store.GetContext().node.loop);
    store.GetBlocks().ReadReplacedRecords(segment, ListDamagedRecords(batch.records),
                                          read.GetSetter());
    PETAL_CO_ASSIGN_OR_RETURN(const RecordSet needed, co_await read);
    if (!needed.records.empty()) {
      MarkCovered("repair.source_needs_replaced_block");
      co_return absl::UnavailableError("the source has yet to restore a replaced block");
    }
    for (const BlockRecord& record : batch.records.records) {
      if (record.kind == RecordKind::kData) checksums.push_back(record.checksum);
    }
    ranges = ClipRanges(ranges, {batch.ranges.back().end, kSegmentBlockLimit});
  }
  std::ranges::sort(checksums);
  co_return checksums;
}

}  // namespace

Task<Status> ReleaseAbandonedBlocks(Replica& replica) {
  BlockStore& blocks = replica.GetStore().GetBlocks();
  const SegmentId segment = replica.GetId();
  const Version run_start = replica.GetProgress().run_start;
  const std::vector<BlockRange> kept_ranges = blocks.ListReplacedRanges(segment, run_start);
  if (kept_ranges.empty()) co_return absl::OkStatus();
  std::vector<BlockRange> ranges = kept_ranges;
  MergeRanges(ranges);
  std::vector<RepairSource> sources;
  for (const ReplicaEntry& entry : replica.GetView().config.replicas) {
    if (entry.IsCurrent() && entry.store != replica.GetStore().GetId())
      sources.push_back({entry.store, replica.GetView().GetAddress(entry)});
  }
  StatusOr<std::vector<uint32_t>> checksums = absl::UnavailableError("no other replica is current");
  for (const RepairSource& source : sources) {
    checksums = co_await VerifySource(replica.GetStore(), source, segment, ranges);
    if (checksums.ok()) break;
  }
  PETAL_CO_RETURN_IF_ERROR(checksums.status());
  // A trim of a paged index adds its ranges one leaf at a time.
  if (blocks.ListReplacedRanges(segment, run_start) != kept_ranges)
    co_return absl::AbortedError("the replaced blocks have changed");
  MarkCovered("repair.abandoned_blocks_released");
  blocks.ReleaseReplacedBlocks(segment, run_start, *checksums);
  if (!blocks.ListReplacedRanges(segment, run_start).empty())
    co_return absl::UnavailableError("the sync has yet to copy the data of replaced blocks");
  co_return absl::OkStatus();
}

}  // namespace petal
