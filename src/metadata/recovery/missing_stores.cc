#include "metadata/recovery/missing_stores.h"

#include <algorithm>
#include <limits>
#include <optional>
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

// Returns 0 if the store was removed, and nothing if it is newer than `directory`.
std::optional<ServerId> FindServerId(const pb::StoreDirectory& directory, StoreId store) {
  if (store == 0 || std::cmp_greater(store, directory.servers_size())) return std::nullopt;
  return directory.servers(static_cast<int>(store) - 1);
}

// Finds the servers of the stores that joined after `state` and are not in `members`. Adds the
// known names to `names`, and returns an upper bound on the number of the others.
size_t AddLaterServers(const GlobalState& state, const SurveyedStores& members,
                       const pb::StoreDirectory& directory, std::set<std::string>& names) {
  std::map<std::optional<ServerId>, std::string> server_names;
  for (const auto& [id, store] : state.stores) {
    server_names[FindServerId(directory, id)] = state.GetServerOf(id).name();
  }
  std::set<StoreId> present_ids;
  for (const auto& [uuid, store] : members) {
    present_ids.insert(store.hints.store_id());
    server_names[FindServerId(directory, store.hints.store_id())] = store.server.name();
  }
  size_t unlisted_count = 0;
  std::set<ServerId> unnamed_servers;
  for (StoreId id = GetLastStoreId(state, members); id > state.last_store_id; --id) {
    const std::optional<ServerId> server = FindServerId(directory, id);
    if (present_ids.contains(id) || server == ServerId{0}) continue;
    if (!server) {
      ++unlisted_count;
    } else if (server_names.contains(server)) {
      names.insert(server_names.at(server));
    } else {
      unnamed_servers.insert(*server);
    }
  }
  return unlisted_count + unnamed_servers.size();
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
    const bool is_removed = !has_answered && FindServerId(directory, id) == ServerId{0};
    if (!is_removed) missing.known_servers.insert(state.GetServerOf(id).name());
    missing.descriptions.push_back(
        fmt::format("device {} of {} {}", store.record.label(), state.GetServerOf(id).name(),
                    has_answered ? "has older data than it acknowledged" : "does not answer"));
  }
  const size_t later_count = CountMissingLaterStores(state, members);
  accounted_count += later_count;
  if (later_count != 0) {
    missing.server_count =
        std::min(later_count, AddLaterServers(state, members, directory, missing.known_servers));
    missing.descriptions.push_back(
        fmt::format("{} devices newer than the backup do not answer", later_count));
  }
  // Even if all of them were removed, nothing is deleted on the evidence of a directory.
  if (!missing.descriptions.empty()) {
    missing.server_count += missing.known_servers.size();
    // A recovery removes stores that hold data. Such a member lacks its doubtful_segments.
    const auto has_missed_recovery = [&](const auto& member) {
      return IsBeforeRecovery(member.second.description.last_update().epoch(), directory.epoch());
    };
    missing.may_hold_data =
        missing.server_count != 0 || std::ranges::any_of(members, has_missed_recovery);
    missing.server_count = std::max<size_t>(1, missing.server_count);
  }
  if (device_count > accounted_count) {
    missing.server_count += device_count - accounted_count;
    missing.descriptions.push_back(
        fmt::format("only {} of {} devices answer", members.size(), device_count));
  } else if (device_count == 0 && !IsLastStoreIdKnown(state, members)) {
    missing.server_count = std::numeric_limits<size_t>::max();
    missing.descriptions.push_back(fmt::format(
        "{} devices answer, and only --device-count can tell whether a cluster of 0.3.0 has more",
        members.size()));
  }
  missing.may_hold_data |= missing.server_count > 1;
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
  return store.description.boot_id() != record.boot_id() &&
         store.hints.incarnation() <= record.incarnation() &&
         !IsStoreIntact(record, store.description, pb::Boot());
}

}  // namespace petal
