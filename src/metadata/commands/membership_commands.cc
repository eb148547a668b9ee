#include "metadata/commands/membership_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/coverage.h"
#include "metadata/commands/device_commands.h"
#include "protocol/error_codes.h"
#include "runtime/address.h"

namespace petal {
namespace {

constexpr int kMaxEarlierBootCount = 16;
constexpr int kMaxStoreCount = 256;

// Expels the other stores that have the label of `record`, unless the process of `request` has them
// under another label.
void ReplaceStores(GlobalState& state, const pb::StoreRecord& record, bool is_new,
                   const pb::RegisterServer& request = {}) {
  const std::set<StoreId> siblings = state.server_stores.at(record.server());
  for (const StoreId id : siblings) {
    pb::StoreRecord sibling = state.stores.at(id).record;
    if (id == record.id() || sibling.label() != record.label() || sibling.is_replaced() ||
        std::ranges::count(request.process_store_uuids(), sibling.uuid()) != 0) {
      continue;
    }
    // Only a blank device ends a conflict.
    const auto is_of_sibling = [&](const AbsentReplicas::Key& key) { return key.first == id; };
    if (!is_new && std::ranges::any_of(state.absent_replicas.GetConflicts(), is_of_sibling))
      continue;
    sibling.set_is_expelled(true);
    sibling.set_is_replaced(true);
    state.PutStore(sibling);
    state.AddEvent(fmt::format("device {} of {} was replaced; its data is copied from the peers",
                               record.label(), state.GetServerOf(id).name()));
  }
}

// Returns false if `request` may come from another thread of the same server. Threads listen on
// consecutive ports, and each has a store.
bool IsServerMove(const GlobalState& state, const pb::StoreRecord& record,
                  const pb::RegisterServer& request) {
  const std::string& address = request.address();
  if (address == record.address()) return false;
  if (!record.first_thread_address().empty() && !request.first_thread_address().empty()) {
    return record.first_thread_address() != request.first_thread_address();
  }
  const StatusOr<Address> old_address = ParseAddress(record.address());
  const StatusOr<Address> new_address = ParseAddress(address);
  return !old_address.ok() || !new_address.ok() || old_address->host != new_address->host ||
         std::abs(old_address->port - new_address->port) >=
             std::ssize(state.server_stores.at(record.server()));
}

// An image from before a member joined would look as if the owner had never contacted it. Only the
// leader reads a sealed_version, so the config keeps its epoch.
void ClearUnseenSealedVersions(GlobalState& state, StoreId store, Epoch update_epoch) {
  for (const SegmentId id : state.stores.at(store).segments) {
    for (ReplicaEntry& entry : state.disks.at(id.disk).segments[id.index].config.replicas) {
      if (entry.store == store && entry.join_epoch > update_epoch) entry.sealed_version = {};
    }
  }
}

// Returns what `store` knows of the boot that `record` names. Release 0.5.0 copies that field into
// its commands without applying it.
pb::Boot::Integrity GetBootIntegrity(const GlobalState& state, const pb::StoreRecord& record,
                                     const pb::RegisterServer::Store& store) {
  const auto boot = std::ranges::find(store.earlier_boots(), record.boot_id(), &pb::Boot::id);
  return state.feature_level < kFeatureLevelV06 || boot == store.earlier_boots().end()
             ? pb::Boot::UNPROVEN
             : boot->integrity();
}

void RegisterStore(GlobalState& state, const pb::ServerRecord& server,
                   const pb::RegisterServer& request, const pb::RegisterServer::Store& store,
                   const pb::Boot& observed_boot, bool allows_label_swap) {
  const bool is_new = !state.store_ids.contains(store.uuid());
  pb::StoreRecord record;
  if (const pb::StoreRecord* known = FindStoreRecord(state, store.uuid())) {
    if (known->boot_id() == store.boot_id()) return;
    record = *known;
    const pb::Boot::Integrity integrity = GetBootIntegrity(state, record, store);
    const bool is_rolled_back =
        integrity == pb::Boot::ROLLED_BACK || !IsStoreIntact(record, store, observed_boot);
    if (is_rolled_back || integrity != pb::Boot::COMPLETE) {
      record.clear_intact_since();
    } else if (record.intact_since() == 0) {
      record.set_intact_since(record.incarnation());
    }
    if (is_rolled_back) {
      MarkCovered("metadata.store_rolled_back");
      record.set_trusted_since(state.epoch);
      state.AddEvent(fmt::format("device {} of {} returned with older data than it acknowledged",
                                 store.label(), server.name()));
    }
    if (state.feature_level >= kFeatureLevelV05 && IsServerMove(state, record, request)) {
      record.set_move_epoch(state.epoch);
    }
    ClearUnseenSealedVersions(state, record.id(), store.last_update().epoch());
    record.add_earlier_boot_ids(record.boot_id());
    state.earlier_repair_bytes += record.repair_bytes();
  } else {
    const auto former = state.former_stores.find(store.uuid());
    if (former != state.former_stores.end() && !former->second) return;
    record.set_id(++state.last_store_id);
    record.set_server(server.id());
    record.set_uuid(store.uuid());
    state.absent_replicas.RestoreFormerEntries(store.uuid(), record.id());
  }
  auto& boot_ids = *record.mutable_earlier_boot_ids();
  boot_ids.erase(std::remove(boot_ids.begin(), boot_ids.end(), store.boot_id()), boot_ids.end());
  for (const pb::Boot& boot : store.earlier_boots()) {
    if (std::count(boot_ids.begin(), boot_ids.end(), boot.id()) == 0) boot_ids.Add(boot.id());
  }
  boot_ids.erase(boot_ids.begin(),
                 boot_ids.end() - std::min(boot_ids.size(), kMaxEarlierBootCount));
  // The store that had this label may register under another one, on any thread.
  const bool is_relabelled = !record.label().empty() && record.label() != store.label();
  record.set_label(store.label());
  record.set_address(request.address());
  record.set_first_thread_address(request.first_thread_address());
  record.set_capacity_bytes(store.capacity_bytes());
  record.set_incarnation(state.epoch);
  record.set_boot_id(store.boot_id());
  record.set_commit_counter(0);
  record.set_repair_bytes(0);
  record.set_is_replaced(false);
  state.PutStore(record);
  if (!allows_label_swap || !is_relabelled || !request.process_store_uuids().empty()) {
    ReplaceStores(state, record, is_new, request);
  }
}

void RegisterStores(GlobalState& state, const pb::Command::RegisterStores& command) {
  pb::RegisterServer request = command.request();
  if (!command.applies_process_fields()) {
    request.clear_process_store_uuids();
    request.clear_first_thread_address();
  }
  const pb::ServerRecord* known = state.FindServer(request.name());
  pb::ServerRecord server = known != nullptr ? *known : pb::ServerRecord();
  if (known == nullptr || server.rack() != request.rack()) {
    if (known == nullptr) {
      server.set_id(++state.last_server_id);
      state.AddEvent(fmt::format("{} joined at {}", request.name(), request.address()));
    }
    server.set_name(request.name());
    server.set_rack(request.rack());
    state.PutServer(server);
  }
  for (int i = 0; i < request.stores_size(); ++i) {
    RegisterStore(state, server, request, request.stores(i),
                  i < command.observed_boots_size() ? command.observed_boots(i) : pb::Boot(),
                  command.allows_label_swap());
  }
}

// Returns whether the store has a boot to register.
StatusOr<bool> ValidateStore(const GlobalState& state, const pb::RegisterServer& request,
                             const pb::RegisterServer::Store& store) {
  if (store.label().size() > kMaxDeviceTextLength || store.uuid().size() > kMaxDeviceTextLength ||
      store.capacity_bytes() == 0) {
    return absl::InvalidArgumentError("invalid device label or capacity");
  }
  if (const pb::StoreRecord* known = FindStoreRecord(state, store.uuid())) {
    const auto& earlier = known->earlier_boot_ids();
    const bool is_readmitted = request.is_readmitted() && state.feature_level >= kFeatureLevelV04;
    if (state.GetServerOf(known->id()).name() != request.name() ||
        (!is_readmitted && std::ranges::count(earlier, store.boot_id()) != 0)) {
      return absl::AlreadyExistsError(fmt::format(
          "another process has registered a copy of device {}; stop one of them", store.label()));
    }
    return known->boot_id() != store.boot_id();
  }
  const auto former = state.former_stores.find(store.uuid());
  if (former != state.former_stores.end()) return former->second;
  if (!store.was_registered()) return true;
  return absl::FailedPreconditionError(fmt::format(
      "the metadata servers have lost the record of device {}; see `petal metadata recover`",
      store.label()));
}

}  // namespace

const pb::StoreRecord* FindStoreRecord(const GlobalState& state, const std::string& uuid) {
  const auto id = state.store_ids.find(uuid);
  return id == state.store_ids.end() ? nullptr : &state.stores.at(id->second).record;
}

bool IsStoreIntact(const pb::StoreRecord& record, const pb::RegisterServer::Store& store,
                   const pb::Boot& observed_boot) {
  const uint64_t commit_counter =
      std::max(record.commit_counter(),
               observed_boot.id() == record.boot_id() ? observed_boot.commit_counter() : 0);
  return std::any_of(
      store.earlier_boots().begin(), store.earlier_boots().end(), [&](const pb::Boot& boot) {
        return boot.id() == record.boot_id() && boot.commit_counter() >= commit_counter;
      });
}

StatusOr<Mutation> PrepareStoreRegistration(const GlobalState& state,
                                            const pb::Command::RegisterStores& command) {
  const pb::RegisterServer& request = command.request();
  PETAL_RETURN_IF_ERROR(ValidateName("server", request.name()));
  if (!request.rack().empty()) PETAL_RETURN_IF_ERROR(ValidateName("rack", request.rack()));
  if (request.stores_size() > kMaxStoreCount || request.address().size() > kMaxDeviceTextLength) {
    return absl::InvalidArgumentError(
        fmt::format("a storage thread can have {} devices, and an address of {} characters",
                    kMaxStoreCount, kMaxDeviceTextLength));
  }
  bool has_new_boot = false;
  for (const pb::RegisterServer::Store& store : request.stores()) {
    PETAL_ASSIGN_OR_RETURN(const bool is_new, ValidateStore(state, request, store));
    has_new_boot = has_new_boot || is_new;
  }
  if (!has_new_boot) return Mutation();
  return Mutation([command](GlobalState& target) { RegisterStores(target, command); });
}

void TrustStores(GlobalState& state, const pb::Command::Admin& command) {
  for (const StoreId id : command.trusted_stores()) {
    const StoreState* store = state.FindStore(id);
    if (store == nullptr || store->record.incarnation() > command.trust_epoch()) continue;
    pb::StoreRecord record = store->record;
    record.set_intact_since(kFirstIncarnation);
    state.PutStore(record);
  }
  for (const std::string& name : command.request().trust_servers().names())
    state.AddEvent(fmt::format("an operator stated that {} was not restored from an image", name));
}

StatusOr<Mutation> PrepareDrain(const GlobalState& state,
                                const pb::AdminRequest::DrainServer& request) {
  PETAL_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(state, request.name()));
  std::set<ServerId> remaining;
  for (const auto& [id, store] : state.placement.stores) {
    if (!store.is_leaving && store.server != server->id()) remaining.insert(store.server);
  }
  if (!request.cancel() && !state.disks.empty() && remaining.size() < 2) {
    return absl::FailedPreconditionError(fmt::format(
        "without {}, too few servers are left for two copies; add a server first", request.name()));
  }
  pb::ServerRecord record = *server;
  record.set_is_draining(!request.cancel());
  return Mutation([record](GlobalState& target) {
    target.PutServer(record);
    target.AddEvent(fmt::format("an operator {} draining {}",
                                record.is_draining() ? "started" : "stopped", record.name()));
  });
}

StatusOr<Mutation> PrepareRemoveServer(const GlobalState& state,
                                       const pb::AdminRequest::RemoveServer& request) {
  PETAL_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(state, request.name()));
  if (!request.device().empty()) return PrepareRemoveDevice(state, request);
  size_t replica_count = 0;
  bool holds_data = false;
  for (const StoreId store : state.server_stores.at(server->id())) {
    replica_count += state.stores.at(store).segments.size();
    holds_data = holds_data || state.HoldsData(store);
  }
  if (holds_data) {
    return MakeRemovalPendingError(request.name(), replica_count);
  }
  return Mutation([id = server->id(), name = request.name()](GlobalState& target) {
    target.RemoveServer(id);
    target.AddEvent(fmt::format("an operator removed {}", name));
  });
}

pb::Command::Placement EncodePlacementChange(const PlacementChange& change) {
  pb::Command::Placement command;
  for (const auto& [id, servers] : change.ring_templates) {
    pb::Snapshot::RingTemplate& ring = *command.add_ring_templates();
    ring.set_id(id);
    ring.mutable_servers()->Add(servers.begin(), servers.end());
  }
  for (const auto& [disk, ring_template] : change.disk_templates) {
    pb::Command::Placement::DiskTemplate& message = *command.add_disk_templates();
    message.set_disk(disk);
    message.set_ring_template(ring_template);
  }
  for (const PlacementChange::SlotMove& move : change.slot_moves) {
    pb::Command::Placement::SlotMove& message = *command.add_slot_moves();
    message.set_disk(move.disk);
    message.set_slot(move.slot);
    message.set_store(move.store);
  }
  return command;
}

StatusOr<Mutation> PreparePlacementChange(const GlobalState& state,
                                          const pb::Command::Placement& command) {
  PlacementChange change;
  for (const pb::Snapshot::RingTemplate& ring : command.ring_templates()) {
    change.ring_templates[ring.id()].assign(ring.servers().begin(), ring.servers().end());
  }
  for (const auto& message : command.disk_templates()) {
    if (!state.disks.contains(message.disk()) ||
        (!state.placement.ring_templates.contains(message.ring_template()) &&
         !change.ring_templates.contains(message.ring_template()))) {
      return absl::AbortedError("a disk or a ring template was removed");
    }
    change.disk_templates[message.disk()] = message.ring_template();
  }
  for (const auto& move : command.slot_moves()) {
    if (!state.stores.contains(move.store())) return absl::AbortedError("a target was removed");
    if (state.FindSegment({move.disk(), move.slot()}) == nullptr) {
      return absl::AbortedError("a disk was deleted");
    }
    change.slot_moves.push_back({move.disk(), move.slot(), move.store()});
  }
  return Mutation([change = std::move(change)](GlobalState& target) {
    std::set<DiskId> moved_disks;
    for (const PlacementChange::SlotMove& move : change.slot_moves) moved_disks.insert(move.disk);
    target.EditHomes(moved_disks,
                     [&](PlacementInput& input) { ApplyPlacementChange(input, change); });
  });
}

void SetExpelled(GlobalState& state, const pb::Command::SetExpelled& command) {
  for (const StoreId id : command.stores()) {
    const StoreState* store = state.FindStore(id);
    if (store == nullptr || store->record.is_replaced() != command.restores_labels()) continue;
    pb::StoreRecord record = store->record;
    record.set_is_replaced(false);
    record.set_is_expelled(command.is_expelled());
    record.set_is_fenced(command.is_expelled() && (record.is_fenced() || command.is_fenced()));
    state.PutStore(record);
    if (command.restores_labels()) ReplaceStores(state, record, /*is_new=*/false);
  }
  if (command.idempotency_key() == 0) return;
  pb::RequestRecord request;
  request.set_idempotency_key(command.idempotency_key());
  request.set_epoch(state.epoch);
  request.set_needs_backup(true);
  state.RememberRequest(std::move(request));
}

void RecordFailureHistories(GlobalState& state, const pb::Command::FailureHistories& command) {
  for (const pb::Command::FailureHistories::Store& entry : command.stores()) {
    const auto store = state.stores.find(entry.id());
    if (store != state.stores.end())
      *store->second.record.mutable_failure_history() = entry.history();
  }
}

void RecordCounters(GlobalState& state, const pb::Command::Counters& command) {
  for (const pb::Command::Counters::Store& counters : command.stores()) {
    const auto store = state.stores.find(counters.id());
    if (store == state.stores.end()) continue;
    pb::StoreRecord& record = store->second.record;
    if (record.incarnation() != counters.incarnation()) continue;
    record.set_commit_counter(std::max(record.commit_counter(), counters.commit_counter()));
    record.set_repair_bytes(std::max(record.repair_bytes(), counters.repair_bytes()));
    if (counters.capacity_bytes() > record.capacity_bytes()) {
      record.set_capacity_bytes(counters.capacity_bytes());
      state.PutStore(pb::StoreRecord(record));
    }
    // A proof of the state must notice that this witness is missing.
    if (record.is_replaced() && !state.HoldsData(record.id()) && state.unproven_epoch == 0) {
      state.RemoveStore(record.id(), /*may_return=*/!IsStoreDraining(record));
    }
  }
}

}  // namespace petal
