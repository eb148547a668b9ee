#include "metadata/recovery/member_selection.h"

#include <algorithm>

#include "metadata/store_relation.h"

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
  return absl::OkStatus();
}

}  // namespace petal
