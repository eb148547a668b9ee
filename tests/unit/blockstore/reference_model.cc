#include "unit/blockstore/reference_model.h"

#include "blockstore/device_format.h"
#include "unit/blockstore/store_host.h"

namespace petal::blockstore {
namespace {

void RecordWrite(ModelReplica& replica, const WriteStamp& stamp, BlockRange blocks,
                 ChangeKind kind) {
  replica.progress.last = stamp.version;
  replica.progress.acknowledged = stamp.acknowledged;
  replica.changes.push_back({stamp.version, blocks, stamp.layer, kind});
  replica.EraseHidden(blocks);
}

}  // namespace

ModelRecord MakeDataRecord(SegmentId segment, uint64_t block, uint64_t value) {
  return {RecordKind::kData, value,
          ComputeDataChecksum(segment, block, AsBytes(MakeBlocks(value)))};
}

void ModelReplica::Write(const WriteStamp& stamp, BlockRange blocks, const ModelRecords& written) {
  for (const auto& [key, record] : written) records[key] = record;
  RecordWrite(*this, stamp, blocks, ChangeKind::kWrite);
}

void ModelReplica::Zero(const WriteStamp& stamp, BlockRange blocks) {
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    if (progress.IsComplete() && FindVisible(block, stamp.layer) == records.end()) continue;
    records[{block, stamp.layer}] = {};
  }
  RecordWrite(*this, stamp, blocks, ChangeKind::kZero);
  if (!progress.IsComplete()) return;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const auto lower = stamp.layer == 0 ? records.end() : FindVisible(block, stamp.layer - 1);
    if (lower == records.end() || lower->second.kind == RecordKind::kZero) {
      records.erase({block, stamp.layer});
    }
  }
}

void ModelReplica::Install(BlockRange blocks, LayerRange range, ModelRecords installed,
                           bool log_change) {
  for (auto& [key, record] : installed) {
    const auto existing = records.find(key);
    if (record.kind == RecordKind::kDamaged && existing != records.end() &&
        existing->second.kind == RecordKind::kData &&
        existing->second.checksum == record.checksum) {
      record = existing->second;
    }
  }
  std::erase_if(records, [&](const auto& item) {
    const auto [block, layer] = item.first;
    return block >= blocks.begin && block < blocks.end && layer >= range.begin && layer < range.end;
  });
  records.merge(installed);
  EraseHidden(blocks);
  if (log_change) changes.push_back({progress.last, blocks, range.begin, ChangeKind::kRepair});
}

void ModelReplica::SetProgress(const ReplicaProgress& new_progress) {
  progress = new_progress;
  while (!changes.empty() && changes.front().version <= progress.horizon) changes.pop_front();
}

void ModelReplica::EraseHidden(BlockRange blocks) {
  auto record = records.lower_bound({blocks.begin, 0});
  while (record != records.end() && record->first.first < blocks.end) {
    const auto next = std::next(record);
    if (next != records.end() && next->first.first == record->first.first &&
        !HasLiveLayer(record->first.second, next->first.second)) {
      records.erase(record);
    }
    record = next;
  }
}

ModelRecords::const_iterator ModelReplica::FindVisible(uint64_t block, Layer layer) const {
  const auto next = records.upper_bound({block, layer});
  if (next == records.begin() || std::prev(next)->first.first != block) return records.end();
  return std::prev(next);
}

bool ModelReplica::HasLiveLayer(Layer begin, Layer end) const {
  for (Layer layer = begin; layer < end; ++layer) {
    if (layers.IsLive(layer)) return true;
  }
  return false;
}

bool ModelReplica::IsBelowLoggedChange(Layer layer, BlockRange blocks, ChangeKind kind) const {
  return std::ranges::any_of(changes, [&](const Change& change) {
    if (change.layer <= layer ||
        std::max(change.blocks.begin, blocks.begin) >= std::min(change.blocks.end, blocks.end))
      return false;
    if (change.kind == ChangeKind::kZero) {
      return kind == ChangeKind::kWrite &&
             (progress.IsComplete() || change.version <= progress.run_start);
    }
    return change.kind == ChangeKind::kWrite && !HasLiveLayer(layer, change.layer);
  });
}

bool ModelReplica::ShowsOnlyContentOf(const ModelReplica& expected) const {
  const auto get_visible = [](const ModelReplica& replica, uint64_t block, Layer layer) {
    const auto visible = replica.FindVisible(block, layer);
    return visible == replica.records.end() ? ModelRecord() : visible->second;
  };
  const auto is_consistent = [&](const auto& item) {
    auto [block, layer] = item.first;
    while (!layers.IsLive(layer)) ++layer;
    const ModelRecord own = get_visible(*this, block, layer);
    const ModelRecord other = get_visible(expected, block, layer);
    return own == other || own.kind == RecordKind::kLost ||
           (own.kind == RecordKind::kDamaged && other.kind == RecordKind::kData &&
            own.checksum == other.checksum);
  };
  return std::ranges::all_of(records, is_consistent) &&
         std::ranges::all_of(expected.records, is_consistent);
}

uint64_t ModelReplica::CountDataBlocks() const {
  return std::ranges::count_if(
      records, [](const auto& item) { return item.second.kind == RecordKind::kData; });
}

}  // namespace petal::blockstore
