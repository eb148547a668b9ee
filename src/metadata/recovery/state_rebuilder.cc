#include "metadata/recovery/state_rebuilder.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/coverage.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/recovery/disk_rebuilder.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

StoreId GetLastStoreId(const GlobalState& state, const SurveyedStores& stores) {
  StoreId last_id = state.last_store_id;
  for (const auto& [uuid, store] : stores) {
    last_id = std::max({last_id, store.hints.store_id(), store.hints.last_store_id()});
  }
  return last_id;
}

// Returns false for a store that never joined, or that an operator removed for good.
bool IsMember(const GlobalState& state, const pb::RegisterServer::Store& store) {
  if (state.store_ids.contains(store.uuid())) return true;
  const auto former = state.former_stores.find(store.uuid());
  return store.was_registered() && (former == state.former_stores.end() || former->second);
}

// A store forgets its earlier boots when it registers, so `record` proves nothing after that.
bool IsRolledBack(const pb::StoreRecord& record, const SurveyedStore& store) {
  return store.description.boot_id() != record.boot_id() &&
         store.hints.incarnation() <= record.incarnation() &&
         !IsStoreIntact(record, store.description, pb::Boot());
}

ServerId EnsureServer(GlobalState& state, const pb::RegisterServer& server) {
  if (const pb::ServerRecord* known = state.FindServer(server.name())) return known->id();
  pb::ServerRecord record;
  record.set_id(++state.last_server_id);
  record.set_name(server.name());
  record.set_rack(server.rack());
  state.PutServer(record);
  return record.id();
}

void PutSurveyedStore(GlobalState& state, const SurveyedStore& store, Epoch fence_epoch) {
  const pb::RegisterServer::Store& description = store.description;
  pb::StoreRecord record;
  if (const auto id = state.store_ids.find(description.uuid()); id != state.store_ids.end()) {
    record = state.stores.at(id->second).record;
  } else {
    MarkCovered("recovery.unknown_store");
    const StoreId former_id = store.hints.store_id();
    const bool is_free = former_id != 0 && !state.stores.contains(former_id);
    record.set_id(is_free ? former_id : ++state.last_store_id);
    record.set_server(EnsureServer(state, store.server));
    record.set_uuid(description.uuid());
  }
  record.set_label(description.label());
  record.set_address(store.server.address());
  record.set_capacity_bytes(description.capacity_bytes());
  record.set_incarnation(state.epoch);
  record.set_trusted_since(fence_epoch);
  record.set_boot_id(store.inventory.boot_id());
  record.set_commit_counter(0);
  state.PutStore(record);
}

// If it returned, it could hold acknowledged writes that the recovered history contradicts.
void AbandonStore(GlobalState& state, pb::StoreRecord record) {
  MarkCovered("recovery.abandon_store");
  state.former_stores[record.uuid()] = false;
  state.store_ids.erase(record.uuid());
  record.set_uuid(fmt::format("lost-{}", record.id()));
  record.set_is_expelled(true);
  record.set_is_replaced(true);
  record.set_incarnation(state.epoch);
  state.PutStore(record);
  state.AddEvent(fmt::format("an operator recovered the metadata without device {} of {}",
                             record.label(), state.GetServerOf(record.id()).name()));
}

// They may have been cancelled since.
void CancelDrains(GlobalState& state) {
  for (const auto& [id, server] : state.servers) {
    if (!server.is_draining()) continue;
    pb::ServerRecord record = server;
    record.set_is_draining(false);
    state.PutServer(record);
    state.AddEvent(fmt::format("the metadata recovery stopped draining {}", record.name()));
  }
}

void AddDiskEvidence(StoreId store, const SurveyedStore& surveyed, DiskEvidenceMap& disks) {
  for (const DiskId id : surveyed.hints.deleted_disks()) disks[id].is_deleted = true;
  for (const std::string& bytes : surveyed.inventory.disks().records()) {
    pb::DiskRecord record;
    if (!record.ParseFromString(bytes)) continue;
    pb::DiskRecord& newest = disks[record.id()].record;
    if (record.epoch() > newest.epoch()) newest = std::move(record);
  }
  for (const pb::StoreInventory::Replica& replica : surveyed.inventory.replicas()) {
    DiskEvidence& disk = disks[replica.segment().disk()];
    disk.layers = disk.layers.Intersect(Decode(replica.layers()));
    disk.segments[replica.segment().index()].push_back({store, Decode(replica.progress())});
  }
}

}  // namespace

std::vector<std::string> ListMissingStores(const GlobalState& state, const SurveyedStores& stores) {
  std::vector<std::string> descriptions;
  for (const auto& [id, store] : state.stores) {
    const auto surveyed = stores.find(store.record.uuid());
    const bool has_answered = surveyed != stores.end();
    if (has_answered && !IsRolledBack(store.record, surveyed->second)) continue;
    if (store.record.is_replaced() && !state.HoldsData(id)) continue;
    descriptions.push_back(
        fmt::format("device {} of {} {}", store.record.label(), state.GetServerOf(id).name(),
                    has_answered ? "has older data than it acknowledged" : "does not answer"));
  }
  std::set<StoreId> later_ids;
  for (const auto& [uuid, store] : stores) {
    if (store.hints.store_id() > state.last_store_id) later_ids.insert(store.hints.store_id());
  }
  const size_t count = GetLastStoreId(state, stores) - state.last_store_id - later_ids.size();
  if (count != 0)
    descriptions.push_back(fmt::format("{} devices newer than the backup do not answer", count));
  return descriptions;
}

Epoch ChooseFenceEpoch(const GlobalState& state, const SurveyedStores& stores) {
  Epoch highest_epoch = state.epoch;
  for (const auto& [uuid, store] : stores) {
    highest_epoch = std::max(highest_epoch, store.server.highest_epoch());
  }
  return highest_epoch + kRecoveryEpochGap;
}

Status RebuildState(GlobalState& state, const SurveyedStores& stores, Epoch fence_epoch) {
  StoreEvidence store_evidence{.fence_epoch = fence_epoch,
                               .is_complete = ListMissingStores(state, stores).empty()};
  state.epoch = fence_epoch + 1;
  // The stores' last updates may belong to terms that the stale state lacks.
  state.terms.clear();
  state.last_store_id = GetLastStoreId(state, stores);
  for (const auto& [id, store] : state.stores) {
    const auto surveyed = stores.find(store.record.uuid());
    if (surveyed == stores.end()) {
      AbandonStore(state, store.record);
    } else if (!IsRolledBack(store.record, surveyed->second)) {
      store_evidence.trusted_since[id] = store.record.trusted_since();
    }
  }
  CancelDrains(state);
  DiskEvidenceMap disks;
  std::set<uint64_t> serials(state.revoked_serials.begin(), state.revoked_serials.end());
  for (const auto& [uuid, store] : stores) {
    if (!IsMember(state, store.description)) continue;
    PutSurveyedStore(state, store, fence_epoch);
    state.feature_level = std::max(state.feature_level, store.hints.feature_level());
    AddDiskEvidence(state.store_ids.at(uuid), store, disks);
    for (const uint64_t serial : store.inventory.revoked_serials()) {
      if (serials.insert(serial).second) state.revoked_serials.push_back(serial);
    }
  }
  return RebuildDisks(state, store_evidence, std::move(disks));
}

}  // namespace petal
