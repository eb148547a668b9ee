#include "metadata/recovery/state_rebuilder.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/coverage.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/recovery/disk_rebuilder.h"
#include "metadata/recovery/fork_resolver.h"
#include "metadata/recovery/member_selection.h"
#include "metadata/recovery/missing_stores.h"
#include "metadata/recovery/request_rebuilder.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

ServerId EnsureServer(GlobalState& state, const pb::RegisterServer& server) {
  const pb::ServerRecord* known = state.FindServer(server.name());
  if (known != nullptr && known->rack() == server.rack()) return known->id();
  pb::ServerRecord record = known != nullptr ? *known : pb::ServerRecord();
  if (known == nullptr) record.set_id(++state.last_server_id);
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
    // A running server does not register its rack again.
    if (state.FindServer(store.server.name()) != nullptr) EnsureServer(state, store.server);
  } else {
    MarkCovered("recovery.unknown_store");
    const StoreId former_id = store.hints.store_id();
    const bool is_free = former_id != 0 && !state.stores.contains(former_id);
    record.set_id(is_free ? former_id : ++state.last_store_id);
    record.set_server(EnsureServer(state, store.server));
    record.set_uuid(description.uuid());
    state.absent_replicas.RestoreFormerEntries(description.uuid(), record.id());
  }
  record.set_label(description.label());
  record.set_address(store.server.address());
  const bool has_process_fields =
      std::max(state.feature_level, store.hints.feature_level()) >= kFeatureLevelV05;
  record.set_first_thread_address(has_process_fields ? store.server.first_thread_address() : "");
  record.set_capacity_bytes(description.capacity_bytes());
  record.set_incarnation(state.epoch);
  record.set_trusted_since(fence_epoch);
  // The first earlier boot is the last that was registered. Servers of 0.5.0 can prove nothing.
  const bool is_intact = description.earlier_boots().empty() ||
                         description.earlier_boots(0).integrity() == pb::Boot::COMPLETE ||
                         store.hints.feature_level() < kFeatureLevelV06;
  record.set_intact_since(is_intact ? fence_epoch : 0);
  record.set_boot_id(store.inventory.boot_id());
  record.set_commit_counter(0);
  record.set_is_replaced(false);
  state.PutStore(record);
}

// If it returned, it could hold acknowledged writes that the recovered history contradicts.
void AbandonStore(GlobalState& state, pb::StoreRecord record) {
  MarkCovered("recovery.abandon_store");
  state.former_stores[record.uuid()] = false;
  state.store_ids.erase(record.uuid());
  record.set_uuid(fmt::format("{}{}", kLostStorePrefix, record.id()));
  record.set_is_expelled(true);
  record.set_is_replaced(true);
  record.set_incarnation(state.epoch);
  state.PutStore(record);
  state.AddEvent(fmt::format("an operator recovered the metadata without device {} of {}",
                             record.label(), state.GetServerOf(record.id()).name()));
}

// A ring needs two servers. Like an abandoned store, this one keeps its slots until a server joins.
void AddPlaceholderIfNeeded(GlobalState& state) {
  const auto has_store = [](const auto& entry) { return !entry.second.empty(); };
  if (std::ranges::count_if(state.server_stores, has_store) != 1) return;
  pb::RegisterServer server;
  server.set_name(fmt::format("{}{}", kLostStorePrefix, ++state.last_store_id));
  pb::StoreRecord record;
  record.set_id(state.last_store_id);
  record.set_server(EnsureServer(state, server));
  record.set_uuid(server.name());
  record.set_label("unknown");
  record.set_capacity_bytes(state.stores.begin()->second.record.capacity_bytes());
  record.set_incarnation(state.epoch);
  record.set_is_expelled(true);
  record.set_is_replaced(true);
  state.PutStore(record);
  state.AddEvent(fmt::format(
      "{0} represents the missing servers; add a server, and then run `petal server remove {0}`",
      server.name()));
}

void MarkDrainRequestsUndone(GlobalState& state, ServerId server) {
  for (pb::RequestRecord& record : state.request_records) {
    if (record.drained_server() == server) record.set_is_undone(true);
  }
}

// They may have been cancelled since.
void CancelDrains(GlobalState& state) {
  for (const auto& [id, server] : state.servers) {
    if (!server.is_draining()) continue;
    pb::ServerRecord record = server;
    record.set_is_draining(false);
    state.PutServer(record);
    MarkDrainRequestsUndone(state, id);
    state.AddEvent(fmt::format("the metadata recovery stopped draining {}", record.name()));
  }
  for (const auto& [id, store] : state.stores) {
    if (store.record.drain_state() != pb::StoreRecord::DRAINING_ON_REQUEST) continue;
    pb::StoreRecord record = store.record;
    record.clear_drain_state();
    state.PutStore(record);
    MarkDrainRequestsUndone(state, record.server());
    state.AddEvent(fmt::format("the metadata recovery stopped draining device {} of {}",
                               record.label(), state.GetServerOf(id).name()));
  }
}

// They may have been ended since, and would postpone the re-mirroring of a dead server.
void EndMaintenances(GlobalState& state) {
  for (const auto& [id, server] : state.servers) {
    if (server.maintenance_epoch() == 0) continue;
    pb::ServerRecord record = server;
    record.clear_maintenance_end_ms();
    record.clear_maintenance_epoch();
    state.PutServer(record);
    state.AddEvent(fmt::format("the metadata recovery ended the maintenance of {}", record.name()));
  }
}

// An earlier recovery has omitted the replica, and its store has had no update since.
bool IsDroppedByRecovery(const GlobalState& state, StoreId store, const SurveyedStore& surveyed,
                         SegmentId id) {
  const SegmentRecord* segment = state.FindSegment(id);
  return segment != nullptr && segment->config.FindReplica(store) == nullptr &&
         IsBeforeRecovery(
             std::max(surveyed.description.last_update().epoch(), surveyed.hints.incarnation()),
             segment->config.epoch);
}

// Returns false if it omits a replica.
bool AddDiskEvidence(const GlobalState& state, const SurveyedStore& surveyed,
                     DiskEvidenceMap& disks) {
  const StoreId store = state.store_ids.at(surveyed.description.uuid());
  for (const DiskId id : surveyed.inventory.deleted_disks()) disks[id].is_deleted = true;
  std::map<SegmentId, std::vector<pb::AbsentReplica>> absent_peers;
  for (const std::string& bytes : surveyed.inventory.disks().records()) {
    pb::DiskRecord record;
    if (!record.ParseFromString(bytes)) continue;
    for (const pb::AbsentReplica& entry : record.absent_replicas()) {
      absent_peers[Decode(entry.segment())].push_back(entry);
    }
    record.clear_absent_replicas();
    pb::DiskRecord& newest = disks[record.id()].record;
    if (record.epoch() > newest.epoch()) newest = std::move(record);
  }
  bool has_added_all = true;
  for (const pb::StoreInventory::Replica& replica : surveyed.inventory.replicas()) {
    if (!state.stores.at(store).record.was_recovered_whole() &&
        IsDroppedByRecovery(state, store, surveyed, Decode(replica.segment()))) {
      has_added_all = false;
      continue;
    }
    DiskEvidence& disk = disks[replica.segment().disk()];
    disk.contradicts_state |= surveyed.contradicts_state;
    disk.layers = disk.layers.Intersect(Decode(replica.layers()));
    std::vector<Version> generation_ends;
    for (const pb::Version& end : replica.generation_ends()) generation_ends.push_back(Decode(end));
    disk.segments[replica.segment().index()].push_back(
        {.store = store,
         .progress = Decode(replica.progress()),
         .end_block = replica.end_block(),
         .config = replica.has_config() ? std::optional(Decode(replica.config())) : std::nullopt,
         .server = state.stores.at(store).record.server(),
         .incarnation = surveyed.hints.incarnation(),
         .is_admitted = surveyed.IsAdmitted(replica),
         .generation_ends = std::move(generation_ends),
         .absent_peers = std::move(absent_peers[Decode(replica.segment())])});
  }
  return has_added_all;
}

// Only the lost state knew whether a clean stop was a store's last, and whether its earlier
// restarts were proven. That matters where no peer has a store's acknowledged writes.
void MarkSoleMembersUnproven(GlobalState& state, const std::vector<StoredReplica>& replicas) {
  for (const StoredReplica& replica : replicas) {
    const auto is_peer = [&](const StoredReplica& other) {
      return &other != &replica && other.progress.last >= replica.progress.acknowledged;
    };
    if (replica.is_admitted || std::ranges::any_of(replicas, is_peer)) continue;
    pb::StoreRecord record = state.stores.at(replica.store).record;
    record.clear_intact_since();
    state.PutStore(record);
  }
}

}  // namespace

Epoch ChooseFenceEpoch(const GlobalState& state, const SurveyedStores& stores) {
  Epoch highest_epoch = state.epoch;
  for (const auto& [uuid, store] : stores) {
    highest_epoch = std::max({highest_epoch, store.server.highest_epoch(),
                              store.description.host_last_update().epoch()});
  }
  return highest_epoch + kRecoveryEpochGap;
}

Status RebuildState(GlobalState& state, SurveyedStores stores, Epoch fence_epoch,
                    const StatedLayout& layout, const OwnerReports& owner_reports) {
  PETAL_RETURN_IF_ERROR(CheckLaterMembers(state, stores));
  PETAL_RETURN_IF_ERROR(ResolveForks(state, stores));
  PETAL_RETURN_IF_ERROR(CheckCommonHistory(state, stores, layout.trusted_servers));
  const MissingStores missing = FindMissingStores(state, stores, layout.device_count);
  StoreEvidence store_evidence{.fence_epoch = fence_epoch,
                               .has_missing_store = !missing.descriptions.empty(),
                               .may_lack_data = missing.may_hold_data,
                               .owner_reports = owner_reports};
  state.epoch = fence_epoch + 1;
  // The stores' last updates may belong to terms that the stale state lacks.
  state.terms.clear();
  // Otherwise each store's new trusted_since would count as a rollback under an unproven leader.
  state.unproven_epoch = 0;
  state.last_store_id = GetLastStoreId(state, stores);
  for (const auto& [id, store] : state.stores) {
    if (!stores.contains(store.record.uuid())) AbandonStore(state, store.record);
  }
  // No leader could tell the history of such a store's replicas, so it would delete them.
  for (auto& [uuid, may_return] : state.former_stores)
    may_return = may_return && stores.contains(uuid);
  CancelDrains(state);
  EndMaintenances(state);
  DiskEvidenceMap disks;
  std::set<uint64_t> serials(state.revoked_serials.begin(), state.revoked_serials.end());
  for (const auto& [uuid, store] : stores) {
    const pb::StoreRecord* record = FindStoreRecord(state, uuid);
    const bool is_trusted = record == nullptr || !IsRolledBack(*record, store);
    const Epoch trusted_since = record == nullptr ? 0 : record->trusted_since();
    PutSurveyedStore(state, store, fence_epoch);
    const StoreId id = state.store_ids.at(uuid);
    if (is_trusted) store_evidence.trusted_since[id] = trusted_since;
    if (state.installation_id == 0) state.installation_id = store.description.installation_id();
    state.feature_level =
        std::max({state.feature_level, store.hints.feature_level(),
                  state.installation_id == 0 ? kFeatureLevelV03 : kFeatureLevelV05});
    const bool is_whole = AddDiskEvidence(state, store, disks) && !store.has_superseded_replica;
    state.stores.at(id).record.set_was_recovered_whole(is_whole);
    for (const uint64_t serial : store.inventory.revoked_serials()) {
      if (serials.insert(serial).second) state.revoked_serials.push_back(serial);
    }
  }
  for (const auto& [id, disk] : disks) {
    for (const auto& [index, replicas] : disk.segments) MarkSoleMembersUnproven(state, replicas);
  }
  for (const auto& [id, slot_count] : layout.slot_counts) {
    const auto disk = disks.find(id);
    if (disk == disks.end()) {
      return absl::InvalidArgumentError(
          fmt::format("--slots names disk {}, which no device has", id));
    }
    disk->second.stated_slot_count = slot_count;
  }
  if (!disks.empty()) AddPlaceholderIfNeeded(state);
  RebuildRequests(state, stores, disks);
  return RebuildDisks(state, store_evidence, std::move(disks));
}

}  // namespace petal
