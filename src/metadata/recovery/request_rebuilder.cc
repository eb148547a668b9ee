#include "metadata/recovery/request_rebuilder.h"

#include <algorithm>
#include <map>
#include <set>

namespace petal {
namespace {

bool IsChangeKept(const GlobalState& state, const DiskEvidenceMap& disks,
                  const pb::RequestRecord::DiskChange& change) {
  const auto evidence = disks.find(change.disk());
  if (evidence != disks.end() &&
      (evidence->second.is_deleted || evidence->second.record.epoch() >= change.epoch())) {
    return true;
  }
  const DiskState* disk = state.FindDisk(change.disk());
  return disk == nullptr ? change.disk() <= state.last_disk_id
                         : disk->record.epoch() >= change.epoch();
}

}  // namespace

void RebuildRequests(GlobalState& state, const SurveyedStores& stores,
                     const DiskEvidenceMap& disks) {
  const std::set<uint64_t> known_keys(state.idempotency_keys.begin(), state.idempotency_keys.end());
  const Epoch min_epoch =
      state.request_records.size() < kMaxRequestCount ? 0 : state.request_records.front().epoch();
  // By epoch and idempotency key.
  std::map<std::pair<Epoch, uint64_t>, pb::RequestRecord> records;
  for (const auto& [uuid, store] : stores) {
    for (const pb::RequestRecord& record : store.inventory.requests()) {
      if (record.epoch() < min_epoch || known_keys.contains(record.idempotency_key())) continue;
      const auto [entry, is_new] =
          records.try_emplace({record.epoch(), record.idempotency_key()}, record);
      // Some stores may have had no update since an earlier recovery.
      const bool is_undone = record.is_undone() || entry->second.is_undone();
      // A RequestTable may have omitted the changes.
      if (!record.changes().empty()) entry->second = record;
      entry->second.set_is_undone(is_undone);
    }
  }
  const auto is_kept = [&](const auto& change) { return IsChangeKept(state, disks, change); };
  for (auto& [position, record] : records) {
    if (record.needs_backup() || !std::ranges::all_of(record.changes(), is_kept))
      record.set_is_undone(true);
    state.RememberRequest(std::move(record));
  }
  // The epochs of two histories overlap.
  std::ranges::stable_sort(state.request_records, {}, &pb::RequestRecord::epoch);
}

}  // namespace petal
