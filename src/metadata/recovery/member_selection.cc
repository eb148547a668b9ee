#include "metadata/recovery/member_selection.h"

#include <algorithm>

#include "metadata/recovery/term_history.h"
#include "metadata/rules/store_relation.h"

namespace petal {
namespace {

Status MakeInstallationError(std::vector<std::string> names, const std::string& other_name) {
  return absl::FailedPreconditionError(fmt::format(
      "{} may belong to another installation than {}; run the storage servers without the devices "
      "of the installation that is not to be recovered, and empty this server's data directory if "
      "it belongs to that installation",
      JoinDescriptions(std::move(names)), other_name));
}

bool IsKnown(const GlobalState& state, const SurveyedStore& store) {
  return ClassifyStore(state, store.description) == StoreRelation::kMember;
}

bool HaveSameInstallationId(const SurveyedStore& first, const SurveyedStore& second) {
  const uint64_t id = first.description.installation_id();
  return id != 0 && id == second.description.installation_id();
}

// An earlier recovery of `state` has continued without `store`, which `state` does not list.
bool HasMissedRecovery(const GlobalState& state, const SurveyedStore& store) {
  return IsBeforeRecovery(
      std::max(store.description.last_update().epoch(), store.hints.incarnation()), state.epoch);
}

// Fails if the stores that `state` does not list contradict each other.
Status CheckIdentifiers(const GlobalState& state, const SurveyedStores& members) {
  std::map<StoreId, const SurveyedStore*> stores_by_id;
  const SurveyedStore* identified = nullptr;
  for (const auto& [uuid, store] : members) {
    if (IsKnown(state, store)) continue;
    if (store.description.installation_id() != 0) {
      if (identified != nullptr && !HaveSameInstallationId(store, *identified)) {
        return MakeInstallationError({store.GetName()}, identified->GetName());
      }
      identified = &store;
    }
    if (store.hints.store_id() == 0) continue;
    const auto [entry, is_new] = stores_by_id.emplace(store.hints.store_id(), &store);
    if (!is_new && !HaveSameInstallationId(store, *entry->second)) {
      return MakeInstallationError({store.GetName()}, entry->second->GetName());
    }
  }
  return absl::OkStatus();
}

bool ConfirmsMembership(const SurveyedStore& older, const SurveyedStore& store) {
  const uint64_t term_id = store.description.last_update().term_id();
  return HaveSameInstallationId(older, store) ||
         (term_id != 0 && term_id == older.description.last_update().term_id()) ||
         (store.hints.store_id() != 0 && older.hints.last_store_id() >= store.hints.store_id());
}

Status CheckLaterMember(const GlobalState& state, const SurveyedStores& members,
                        const SurveyedStore& store) {
  std::vector<const SurveyedStore*> older_stores;
  for (const auto& [uuid, other] : members) {
    const bool has_lower_id =
        other.hints.last_store_id() != 0 && other.hints.store_id() < store.hints.store_id();
    if (!has_lower_id && !IsKnown(state, other)) continue;
    if (ConfirmsMembership(other, store)) return absl::OkStatus();
    older_stores.push_back(&other);
  }
  std::set<DiskId> disks = store.ListStoredDisks();
  disks.insert(store.inventory.deleted_disks().begin(), store.inventory.deleted_disks().end());
  for (const SurveyedStore* older : older_stores) {
    for (const DiskId id : older->ListStoredDisks()) {
      if (disks.contains(id)) return MakeInstallationError({store.GetName()}, older->GetName());
    }
  }
  return absl::OkStatus();
}

// Returns the random values that only the installation of `store` can have generated.
std::set<uint64_t> ListRandomValues(const SurveyedStore& store) {
  std::set<uint64_t> values = {store.description.installation_id(),
                               store.description.last_update().term_id()};
  for (const pb::EpochStamp& term : store.hints.terms()) values.insert(term.term_id());
  for (const pb::EndedTerm& term : store.inventory.earlier_terms()) values.insert(term.id());
  for (const std::string& bytes : store.inventory.disks().records()) {
    pb::DiskRecord record;
    if (!record.ParseFromString(bytes)) continue;
    values.insert({record.owner_instance(), record.previous_instance()});
    for (const auto& entry : record.attachment_records()) values.insert(entry.attachment().id());
    for (const auto& snapshot : record.snapshots()) values.insert(snapshot.idempotency_key());
  }
  values.erase(0);
  return values;
}

// Moves the stores that are linked to the last of `stores` by shared random values to the result.
std::vector<const SurveyedStore*> TakeLinkedStores(std::vector<const SurveyedStore*>& stores) {
  std::vector<const SurveyedStore*> group = {stores.back()};
  stores.pop_back();
  std::set<uint64_t> group_values = ListRandomValues(*group.front());
  const auto add_if_linked = [&](const SurveyedStore* store) {
    std::set<uint64_t> values = ListRandomValues(*store);
    if (std::ranges::none_of(values,
                             [&](uint64_t value) { return group_values.contains(value); })) {
      return false;
    }
    group_values.merge(values);
    group.push_back(store);
    return true;
  };
  while (std::erase_if(stores, add_if_linked) != 0) {
  }
  return group;
}

// Without a state, a foreign store can have the identifier of a missing one. Fails if a store could
// change or delete a disk of stores to which nothing links it.
Status CheckStoresAreLinked(const SurveyedStores& members) {
  std::vector<const SurveyedStore*> stores;
  for (const auto& [uuid, store] : members) {
    // Version 0.3.0 has kept no disk records, and only the last term.
    if (store.hints.feature_level() >= kFeatureLevelV04) stores.push_back(&store);
  }
  std::map<DiskId, const SurveyedStore*> holders;
  std::map<DiskId, const SurveyedStore*> deleters;
  while (!stores.empty()) {
    const std::vector<const SurveyedStore*> group = TakeLinkedStores(stores);
    for (const SurveyedStore* store : group) {
      const auto check_disks = [&](const auto& disks, const auto& users) {
        const auto disk =
            std::ranges::find_if(disks, [&](DiskId id) { return users.contains(id); });
        if (disk == disks.end()) return absl::OkStatus();
        return MakeInstallationError({store->GetName()}, users.at(*disk)->GetName());
      };
      PETAL_RETURN_IF_ERROR(check_disks(store->ListStoredDisks(), holders));
      PETAL_RETURN_IF_ERROR(check_disks(store->ListStoredDisks(), deleters));
      PETAL_RETURN_IF_ERROR(check_disks(store->inventory.deleted_disks(), holders));
    }
    for (const SurveyedStore* store : group) {
      for (const DiskId id : store->ListStoredDisks()) holders.emplace(id, store);
      for (const DiskId id : store->inventory.deleted_disks()) deleters.emplace(id, store);
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool IsSameInstallation(const GlobalState& first, const GlobalState& second) {
  if (first.last_store_id == 0 || second.last_store_id == 0) return true;
  if (first.installation_id != 0 && first.installation_id == second.installation_id) return true;
  const auto knows_any_store = [](const GlobalState& state, const GlobalState& other) {
    return std::any_of(other.store_ids.begin(), other.store_ids.end(), [&](const auto& entry) {
      return state.store_ids.contains(entry.first) || state.former_stores.contains(entry.first);
    });
  };
  return knows_any_store(first, second) || knows_any_store(second, first);
}

StatusOr<SurveyedStores> SelectMembers(const GlobalState& state, const SurveyedStores& stores,
                                       bool is_state_selected) {
  SurveyedStores members;
  std::vector<std::string> foreign_names;
  for (const auto& [uuid, store] : stores) {
    const StoreRelation relation = ClassifyStore(state, store.description);
    if (relation == StoreRelation::kBlank || relation == StoreRelation::kRemoved ||
        (relation == StoreRelation::kUnlisted && HasMissedRecovery(state, store))) {
      continue;
    }
    const StoreId id = store.hints.store_id();
    const bool predates_state =
        HasMissedRecovery(state, store) || (id != 0 && id <= state.last_store_id);
    if (relation == StoreRelation::kForeign ||
        (relation == StoreRelation::kUnknown && predates_state)) {
      foreign_names.push_back(store.GetName());
    } else {
      members.emplace(uuid, store);
    }
  }
  if (!foreign_names.empty() && (!is_state_selected || members.empty())) {
    return MakeInstallationError(std::move(foreign_names), members.empty()
                                                               ? "this server's data"
                                                               : members.begin()->second.GetName());
  }
  PETAL_RETURN_IF_ERROR(CheckIdentifiers(state, members));
  return members;
}

Status CheckLaterMembers(const GlobalState& state, const SurveyedStores& members) {
  for (const auto& [uuid, store] : members) {
    if (ClassifyStore(state, store.description) != StoreRelation::kUnknown) continue;
    PETAL_RETURN_IF_ERROR(CheckLaterMember(state, members, store));
  }
  return state.last_store_id == 0 ? CheckStoresAreLinked(members) : absl::OkStatus();
}

Status CheckCommonHistory(const GlobalState& state, const SurveyedStores& members,
                          const std::set<std::string>& trusted_servers) {
  const auto list_unlinked = [&](const TermHistory& history, uint64_t installation_id) {
    std::set<std::string> servers;
    for (const auto& [uuid, store] : members) {
      const bool has_same_id =
          installation_id != 0 && store.description.installation_id() == installation_id;
      const bool was_recovered = IsKnown(state, store) && HasMissedRecovery(state, store);
      if (!has_same_id && !was_recovered &&
          TermHistory(store, state).GetCommonEpoch(history) == 0) {
        servers.insert(store.server.name());
      }
    }
    return servers;
  };
  const SurveyedStore& newest = std::ranges::max_element(members, {}, [](const auto& entry) {
                                  return entry.second.description.last_update().epoch();
                                })->second;
  std::set<std::string> unlinked =
      list_unlinked(TermHistory(newest, state), newest.description.installation_id());
  if (!unlinked.empty()) unlinked.insert(newest.server.name());
  std::erase_if(unlinked, [&](const std::string& name) { return trusted_servers.contains(name); });
  if (unlinked.empty() || list_unlinked(TermHistory(state), state.installation_id).empty()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "devices of {} ran an earlier release, and nothing proves that they have one history with "
      "{}; pass a recent --backup, or --trust {} if all devices belong to one installation whose "
      "metadata servers never ran from old images",
      fmt::join(unlinked, ", "), newest.GetName(), fmt::join(unlinked, " ")));
}

}  // namespace petal
