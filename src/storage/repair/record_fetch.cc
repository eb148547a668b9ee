#include "storage/repair/record_fetch.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"
#include "storage/replica/replica.h"

namespace petal {
namespace {

constexpr Duration kCallTimeout = 30s;
constexpr Duration kKeptBlocksTimeout = 200ms;
constexpr Duration kBusyRetryDelay = 100us;

bool IncludesData(FetchContent content) {
  return content == FetchContent::kData || content == FetchContent::kDataAndHistory;
}

bool IncludesHistory(FetchContent content) {
  return content == FetchContent::kDataAndHistory || content == FetchContent::kIndexAndHistory;
}

uint64_t GetMaxRecordCount(LocalStore& store, RepairUrgency urgency, FetchContent content) {
  if (!IncludesData(content)) return BlockStore::kMaxTransferBlocks;
  // New records take space before the old ones are freed, which a full device has only in reserve.
  const uint64_t reserve_block_count =
      store.GetBlocks().GetUsage().capacity_bytes / kBlockSize / 64;
  return store.GetRepairBudget().GetTransferSize(
      RepairBudget::Direction::kWrite, urgency,
      std::min(store.GetContext().options.repair_batch_records, reserve_block_count));
}

}  // namespace

Task<CallResult> CallSource(LocalStore& store, const RepairSource& source, SegmentId segment,
                            pb::Request request) {
  const Replica* replica = store.FindReplica(segment);
  const SegmentView no_view;
  const bool is_urgent =
      replica != nullptr && (replica->IsSealed() || replica->GetView().config.HasMergingReplica());
  return store.GetContext().peers.CallReplica(
      replica != nullptr ? replica->GetView() : no_view, source.store, source.address,
      std::move(request), kCallTimeout,
      is_urgent ? PeerRouter::Priority::kUrgent : PeerRouter::Priority::kBackground);
}

Task<StatusOr<RecordBatch>> FetchRecords(LocalStore& store, RepairSource source, SegmentId segment,
                                         std::span<const BlockRange> ranges, RepairUrgency urgency,
                                         FetchContent content, bool accepts_logged_writes) {
  const uint64_t max_record_count = GetMaxRecordCount(store, urgency, content);
  ranges = ranges.first(std::min<size_t>(ranges.size(), max_record_count));
  pb::Request request;
  pb::FetchRecords& fetch = *request.mutable_fetch_records();
  fetch.set_store(source.store);
  *fetch.mutable_segment() = Encode(segment);
  *fetch.mutable_ranges() = Encode(ranges);
  fetch.set_max_record_count(static_cast<uint32_t>(max_record_count));
  fetch.set_urgency(static_cast<uint32_t>(urgency));
  fetch.set_accepts_zero_runs(true);
  fetch.set_accepts_logged_writes(accepts_logged_writes);
  fetch.set_omits_data(!IncludesData(content));
  fetch.set_includes_history(IncludesHistory(content));
  PETAL_CO_ASSIGN_OR_RETURN(pb::Response response,
                            co_await CallSource(store, source, segment, std::move(request)));

  pb::Records& message = *response.mutable_records();
  RecordBatch batch;
  batch.ranges = ClipRanges(ranges, {0, message.end_block()});
  if (batch.ranges.empty()) co_return absl::InvalidArgumentError("the source made no progress");
  batch.progress = Decode(message.progress());
  batch.layers = Decode(message.layers());
  batch.has_logged_writes = message.has_logged_writes();
  if (IncludesData(content)) {
    PETAL_CO_ASSIGN_OR_RETURN(batch.records, DecodeRecords(message));
  } else {
    PETAL_CO_ASSIGN_OR_RETURN(batch.records.records, DecodeRecordFields(message));
  }
  if (IncludesHistory(content)) {
    PETAL_CO_ASSIGN_OR_RETURN(batch.changes, DecodeHistory(message, batch.progress));
  }
  PETAL_CO_ASSIGN_OR_RETURN(batch.zero_runs, DecodeZeroRuns(message));
  store.AddRepairBytes(batch.records.data.size());
  co_return batch;
}

Task<Status> RetryWhileBusy(LocalStore& store, absl::FunctionRef<Status()> mutate) {
  const EventLoop& loop = store.GetContext().node.loop;
  const Time deadline = loop.GetTime() + kKeptBlocksTimeout;
  while (true) {
    Status status = mutate();
    if (!absl::IsUnavailable(status)) co_return status;
    store.ReleaseNeededBlocks();
    // The caller holds a turn of the repair budget, which the release may need.
    if (loop.GetTime() > deadline && store.GetBlocks().NeedsKeptBlocks()) co_return status;
    PETAL_CO_RETURN_IF_ERROR(co_await store.WaitDurable());
    co_await Sleep(store.GetContext().node.loop, kBusyRetryDelay);
  }
}

}  // namespace petal
