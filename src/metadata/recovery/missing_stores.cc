#include "metadata/recovery/missing_stores.h"

#include <algorithm>
#include <utility>

#include "metadata/commands/membership_commands.h"
#include "metadata/rules/store_relation.h"

namespace petal {
namespace {

// At feature level 0, a leader of 0.3.0 may have added stores that no other store has recorded.
bool IsLastStoreIdKnown(const GlobalState& state, const SurveyedStores& members) {
  if (state.feature_level >= kFeatureLevelV04) return true;
  pb::EpochStamp newest;
  std::set<uint64_t> recorded_terms;
  for (const auto& [uuid, store] : members) {
    if (store.hints.feature_level() >= kFeatureLevelV04) return true;
    const pb::EpochStamp& stamp = store.description.last_update();
    if (stamp.epoch() > newest.epoch()) newest = stamp;
    if (stamp.epoch() != 0 && stamp.epoch() == store.hints.epoch()) {
      recorded_terms.insert(stamp.term_id());
    }
  }
  if (state.last_store_id != 0 && state.epoch >= newest.epoch()) return true;
  return recorded_terms.contains(newest.term_id());
}

// Returns the newest directory that continues the history of `state`; an empty one if there is
// none.
const pb::StoreDirectory& FindDirectory(const GlobalState& state, const SurveyedStores& members) {
  const pb::StoreDirectory* newest = &pb::StoreDirectory::default_instance();
  for (const auto& [uuid, store] : members) {
    if (store.contradicts_state) return pb::StoreDirectory::default_instance();
    const pb::StoreDirectory& directory = store.inventory.store_directory();
    if (directory.epoch() > std::max(newest->epoch(), state.epoch)) newest = &directory;
  }
  return *newest;
}

bool IsRemoved(const pb::StoreDirectory& directory, StoreId store) {
  return std::cmp_less_equal(store, directory.servers_size()) &&
         directory.servers(static_cast<int>(store) - 1) == 0;
}

// Returns whether every store that joined after `state` is in `members` or was removed.
bool AreLaterStoresAccountedFor(const GlobalState& state, const SurveyedStores& members,
                                const pb::StoreDirectory& directory) {
  std::set<StoreId> present_ids;
  for (const auto& [uuid, store] : members) present_ids.insert(store.hints.store_id());
  for (StoreId id = GetLastStoreId(state, members); id > state.last_store_id; --id) {
    if (!present_ids.contains(id) && !IsRemoved(directory, id)) return false;
  }
  return true;
}

// Counts the stores that joined after `state` and are not in `members`.
size_t CountMissingLaterStores(const GlobalState& state, const SurveyedStores& members) {
  std::set<StoreId> later_ids;
  size_t unnumbered_count = 0;
  for (const auto& [uuid, store] : members) {
    const StoreId id = store.hints.store_id();
    if (id > state.last_store_id) later_ids.insert(id);
    if (id == 0 && ClassifyStore(state, store.description) != StoreRelation::kMember) {
      ++unnumbered_count;
    }
  }
  const size_t later_count = GetLastStoreId(state, members) - state.last_store_id;
  return later_count - std::min(later_count, later_ids.size() + unnumbered_count);
}

// Returns whether the store's host, or a leader after `recorded_epoch`, has refuted its data.
bool HasUnrecordedRollback(const SurveyedStore& store, Epoch recorded_epoch) {
  return IsRefutedByHost(store.description) ||
         store.description.rollback_incarnation() > recorded_epoch;
}

}  // namespace

MissingStores FindMissingStores(const GlobalState& state, const SurveyedStores& members,
                                size_t device_count) {
  MissingStores missing;
  const pb::StoreDirectory& directory = FindDirectory(state, members);
  size_t accounted_count = members.size();
  for (const auto& [id, store] : state.stores) {
    const auto surveyed = members.find(store.record.uuid());
    const bool has_answered = surveyed != members.end();
    if (has_answered && !IsRolledBack(store.record, surveyed->second)) continue;
    if (store.record.is_replaced() && !state.HoldsData(id)) continue;
    if (!has_answered) ++accounted_count;
    const bool is_abandoned = store.record.uuid().starts_with(kLostStorePrefix);
    missing.may_hold_data |= has_answered || !(is_abandoned || IsRemoved(directory, id));
    missing.descriptions.push_back(
        fmt::format("device {} of {} {}", store.record.label(), state.GetServerOf(id).name(),
                    has_answered ? "has older data than it acknowledged" : "does not answer"));
  }
  for (const auto& [uuid, store] : members) {
    if (state.store_ids.contains(uuid) || !HasUnrecordedRollback(store, /*recorded_epoch=*/0))
      continue;
    missing.may_hold_data = true;
    missing.descriptions.push_back(store.GetName() + " has older data than it acknowledged");
  }
  const size_t later_count = CountMissingLaterStores(state, members);
  accounted_count += later_count;
  if (later_count != 0) {
    missing.may_hold_data |= !AreLaterStoresAccountedFor(state, members, directory);
    missing.descriptions.push_back(
        fmt::format("{} devices newer than the backup do not answer", later_count));
  }
  // Even if all of them were removed, nothing is deleted on the evidence of a directory.
  if (!missing.descriptions.empty()) {
    // A recovery removes stores that hold data. Such a member lacks its doubtful_segments.
    const auto has_missed_recovery = [&](const auto& member) {
      return IsBeforeRecovery(member.second.description.last_update().epoch(), directory.epoch());
    };
    missing.may_hold_data |= std::ranges::any_of(members, has_missed_recovery);
  }
  if (device_count > accounted_count) {
    missing.may_hold_data = true;
    missing.descriptions.push_back(
        fmt::format("only {} of {} devices answer", members.size(), device_count));
  } else if (device_count == 0 && !IsLastStoreIdKnown(state, members)) {
    missing.may_hold_data = true;
    missing.descriptions.push_back(fmt::format(
        "{} devices answer, and only --device-count can tell whether a cluster of 0.3.0 has more",
        members.size()));
  }
  return missing;
}

StoreId GetLastStoreId(const GlobalState& state, const SurveyedStores& members) {
  StoreId last_id = state.last_store_id;
  for (const auto& [uuid, store] : members) {
    last_id = std::max({last_id, store.hints.store_id(), store.hints.last_store_id()});
  }
  return last_id;
}

// A store forgets its earlier boots when it registers, so `record` proves nothing after that.
bool IsRolledBack(const pb::StoreRecord& record, const SurveyedStore& store) {
  // The incarnation that a recovery assigns is trusted_since + 1.
  const Epoch recorded_epoch = std::min(record.trusted_since() + 1, record.incarnation());
  if (HasUnrecordedRollback(store, recorded_epoch)) return true;
  return store.description.boot_id() != record.boot_id() &&
         store.hints.incarnation() <= record.incarnation() &&
         !IsStoreIntact(record, store.description, pb::Boot());
}

}  // namespace petal
