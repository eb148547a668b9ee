#include "storage/repair/tail_replay.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"
#include "storage/repair/record_transfer.h"
#include "storage/repair/repairer.h"
#include "storage/replica/clone_records.h"

namespace petal {
namespace {

// The writes of a tail were in flight together, so none overlaps another: the source's highest
// record is the write's data. Compaction may have moved it below the write's layer. A fill has
// written every layer.
Task<Status> ReplayWrite(Replica& replica, const RepairSource& source, pb::Tail::Write write,
                         WriteStamp stamp, Version target) {
  std::vector<BlockRange> ranges(1,
                                 {write.first_block(), write.first_block() + write.block_count()});
  const BlockRange blocks = ranges.front();
  const bool is_fill = stamp.layer == kBaseLayer;
  RecordSet content;
  const auto apply = [&] {
    BlockStore& store = replica.GetStore().GetBlocks();
    if (write.is_zero()) return store.Zero(replica.GetId(), stamp, blocks);
    if (is_fill) {
      MarkCovered("repair.replay_fill");
      return StoreFill(store, replica.GetId(), stamp, blocks, content);
    }
    if (content.data.size() != blocks.GetCount() * kBlockSize) {
      MarkCovered("repair.replay_whiteout");
      return store.WriteRecords(replica.GetId(), stamp, blocks, content);
    }
    return store.Write(replica.GetId(), stamp, blocks.begin, AsBytes(content.data));
  };
  if (write.is_zero()) co_return co_await RetryWhileBusy(replica.GetStore(), apply);

  std::span<BlockRange> remaining = ranges;
  while (!remaining.empty()) {
    PETAL_CO_ASSIGN_OR_RETURN(
        const RecordBatch batch,
        co_await FetchForReplica(replica, source, remaining, RepairUrgency::kBlocking));
    if (batch.progress.last != target || batch.progress.run_start >= stamp.version) {
      co_return absl::AbortedError("the source has moved on");
    }
    size_t offset = 0;
    const std::vector<BlockRecord>& records = batch.records.records;
    for (size_t i = 0; i < records.size(); ++i) {
      BlockRecord record = records[i];
      const size_t size = record.kind == RecordKind::kData ? kBlockSize : 0;
      offset += size;
      const bool is_highest = i + 1 == records.size() || records[i + 1].block != record.block;
      if (!is_fill && (!is_highest || record.kind == RecordKind::kZero)) continue;
      if (!is_fill) record.layer = stamp.layer;
      content.records.push_back(record);
      content.data.append(batch.records.data, offset - size, size);
    }
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  if ((!is_fill && content.records.size() != blocks.GetCount()) ||
      !ListDamagedRecords(content).empty()) {
    co_return absl::DataLossError("the source's copy of a write is damaged");
  }
  co_return co_await RetryWhileBusy(replica.GetStore(), apply);
}

}  // namespace

Task<Status> SkipAndReplayTail(Replica& replica, RepairSource source, Version run_start,
                               Version target) {
  if (replica.GetProgress().last >= run_start)
    co_return absl::FailedPreconditionError("this replica has already reached run_start");
  if (!replica.GetStore().GetBlocks().HasSpaceForReplica(replica.GetId()))
    co_return absl::ResourceExhaustedError("the device has no space for another replica");
  MarkCovered("repair.tail_copy");
  replica.SkipTo(run_start);
  co_return co_await ReplayTail(replica, std::move(source), target);
}

Task<Status> ReplayTail(Replica& replica, RepairSource source, Version target) {
  pb::Request request;
  pb::ListTail& list = *request.mutable_list_tail();
  list.set_store(source.store);
  *list.mutable_segment() = Encode(replica.GetId());
  *list.mutable_after() = Encode(replica.GetProgress().last);
  *list.mutable_target() = Encode(target);
  PETAL_CO_ASSIGN_OR_RETURN(
      const pb::Response response,
      co_await CallSource(replica.GetStore(), source, replica.GetId(), std::move(request)));

  MarkCovered("repair.replay_tail");
  WriteStamp stamp;
  stamp.acknowledged =
      std::max(replica.GetProgress().acknowledged, Decode(response.tail().acknowledged()));
  for (const pb::Tail::Write& write : response.tail().writes()) {
    stamp.version = {target.generation, write.sequence()};
    stamp.layer = write.layer();
    if (write.sequence() != replica.GetProgress().last.sequence + 1) {
      co_return absl::FailedPreconditionError("the source's writes are not consecutive");
    }
    PETAL_CO_RETURN_IF_ERROR(co_await ReplayWrite(replica, source, write, stamp, target));
  }
  co_return absl::OkStatus();
}

}  // namespace petal
