#include "storage/repair/record_transfer.h"

#include <algorithm>
#include <tuple>

#include "protocol/conversions.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

constexpr int kFieldsPerRecord = 4;
constexpr int kFieldsPerZeroRun = 3;

}  // namespace

void EncodeRecords(RecordSet records, pb::Records& message) {
  for (const BlockRecord& record : records.records) {
    message.add_fields(static_cast<uint32_t>(record.block));
    message.add_fields(record.layer);
    message.add_fields(static_cast<uint32_t>(record.kind));
    message.add_fields(record.checksum);
  }
  message.set_has_read_error(records.has_read_error);
  message.set_data(std::move(records.data));
}

StatusOr<std::vector<BlockRecord>> DecodeRecordFields(const pb::Records& message) {
  Status malformed = absl::InvalidArgumentError("malformed records");
  if (message.fields_size() % kFieldsPerRecord != 0) return malformed;
  std::vector<BlockRecord> records;
  for (int i = 0; i < message.fields_size(); i += kFieldsPerRecord) {
    if (message.fields(i + 2) > static_cast<uint32_t>(RecordKind::kLost)) return malformed;
    const BlockRecord record{message.fields(i), message.fields(i + 1),
                             static_cast<RecordKind>(message.fields(i + 2)), message.fields(i + 3)};
    if (!records.empty()) {
      const BlockRecord& previous = records.back();
      if (std::tie(previous.block, previous.layer) >= std::tie(record.block, record.layer)) {
        return malformed;
      }
    }
    records.push_back(record);
  }
  return records;
}

StatusOr<RecordSet> DecodeRecords(pb::Records& message) {
  RecordSet result;
  PETAL_ASSIGN_OR_RETURN(result.records, DecodeRecordFields(message));
  const auto data_count = std::ranges::count(result.records, RecordKind::kData, &BlockRecord::kind);
  if (data_count * kBlockSize != message.data().size()) {
    return absl::InvalidArgumentError("the size of the data does not match the records");
  }
  result.has_read_error = message.has_read_error();
  result.data = std::move(*message.mutable_data());
  return result;
}

void EncodeZeroRuns(std::span<const ZeroRun> runs, pb::Records& message) {
  for (const ZeroRun& run : runs) {
    message.add_zero_runs(run.blocks.begin);
    message.add_zero_runs(run.blocks.end);
    message.add_zero_runs(run.layer);
  }
}

StatusOr<std::vector<ZeroRun>> DecodeZeroRuns(const pb::Records& message) {
  Status malformed = absl::InvalidArgumentError("malformed zero_runs");
  if (message.zero_runs_size() % kFieldsPerZeroRun != 0) return malformed;
  std::vector<ZeroRun> runs;
  for (int i = 0; i < message.zero_runs_size(); i += kFieldsPerZeroRun) {
    const BlockRange blocks{message.zero_runs(i), message.zero_runs(i + 1)};
    if (blocks.begin >= blocks.end || blocks.end > kSegmentBlockLimit ||
        (!runs.empty() && blocks.begin < runs.back().blocks.end) ||
        message.zero_runs(i + 2) >= LayerRange().end) {
      return malformed;
    }
    runs.push_back({blocks, static_cast<Layer>(message.zero_runs(i + 2))});
  }
  return runs;
}

void EncodeHistory(const BlockStore& blocks, SegmentId segment, BlockRange range,
                   pb::Records& message) {
  pb::Records::History& history = *message.mutable_history();
  const Gap gap = blocks.GetProgress(segment).gap.value_or(Gap());
  history.set_delta_cursor(gap.delta_cursor);
  *history.mutable_delta_watermark() = Encode(gap.delta_watermark);
  for (const Change& change : blocks.GetChanges(segment)) {
    if (change.blocks.end <= range.begin || change.blocks.begin >= range.end) continue;
    pb::Records::History::Change& encoded = *history.add_changes();
    *encoded.mutable_version() = Encode(change.version);
    encoded.set_first_block(change.blocks.begin);
    encoded.set_end_block(change.blocks.end);
    encoded.set_layer(change.layer);
    encoded.set_may_be_salvage(change.layer == kSalvageLayer);
    encoded.set_is_repair(change.kind == ChangeKind::kRepair);
  }
}

StatusOr<std::vector<Change>> DecodeHistory(const pb::Records& message, ReplicaProgress& progress) {
  if (!message.has_history()) {
    return absl::FailedPreconditionError("a server runs a version before 0.5.0");
  }
  const pb::Records::History& history = message.history();
  if (progress.gap) {
    progress.gap->delta_cursor = history.delta_cursor();
    progress.gap->delta_watermark = Decode(history.delta_watermark());
  }
  std::vector<Change> changes;
  for (const pb::Records::History::Change& change : history.changes()) {
    changes.push_back({Decode(change.version()),
                       {change.first_block(), change.end_block()},
                       change.may_be_salvage() ? kSalvageLayer : change.layer(),
                       change.is_repair() ? ChangeKind::kRepair : ChangeKind::kWrite});
  }
  return changes;
}

bool HasRecords(const BlockStore& blocks, SegmentId segment, BlockRange range,
                Tombstones tombstones, uint64_t record_count) {
  if (!blocks.IsIndexResident(segment, {range.begin, range.begin + 1})) return true;
  // The prefix ends before a block whose records would exceed the count, so it may have fewer.
  const BlockStore::RangeEnd prefix = blocks.FindRangeEnd(segment, range, tombstones, record_count);
  return prefix.end < range.end || prefix.record_count >= record_count;
}

void LimitRanges(const BlockStore& blocks, SegmentId segment, Tombstones tombstones,
                 uint64_t max_record_count, std::vector<BlockRange>& ranges) {
  uint64_t record_count = 0;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (i != 0 && !blocks.IsIndexResident(segment, {ranges[i].begin, ranges[i].begin + 1}))
      return ranges.resize(i);
    const auto prefix =
        blocks.FindRangeEnd(segment, ranges[i], tombstones, max_record_count - record_count);
    record_count += prefix.record_count;
    if (record_count > max_record_count && i != 0) return ranges.resize(i);
    if (prefix.end < ranges[i].end || record_count >= max_record_count) {
      ranges[i].end = prefix.end;
      return ranges.resize(i + 1);
    }
  }
}

std::vector<BlockRecord> UniteRecords(std::span<const BlockRecord> records,
                                      std::span<const BlockRecord> additions) {
  const auto get_key = [](const BlockRecord& record) {
    return std::pair(record.block, record.layer);
  };
  std::vector<BlockRecord> united;
  std::ranges::set_union(records, additions, std::back_inserter(united), {}, get_key, get_key);
  return united;
}

std::vector<BlockRecord> ListDamagedRecords(const RecordSet& records) {
  std::vector<BlockRecord> damaged;
  for (const BlockRecord& record : records.records) {
    if (IsUnreadable(record.kind)) damaged.push_back(record);
  }
  return damaged;
}

}  // namespace petal
