#include "metadata/leader/membership/early_evacuation.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace petal {
namespace {

// An evacuation to two servers moves slots between those, which a return could not reverse.
constexpr size_t kMinUpServerCount = 3;

}  // namespace

bool EarlyEvacuation::UpdateStores(const std::set<ServerId>& held_servers,
                                   const std::set<StoreId>& failed_stores, size_t up_server_count) {
  const Duration delay = GetEvacuationDelay(context_.node.GetTiming());
  const Time now = context_.GetTime();
  bool has_changed = false;
  std::erase_if(undelayed_stores_, [&](StoreId id) { return !monitor_.IsDown(id); });
  for (auto& [id, store] : context_.placement.stores) {
    const bool is_undelayed = undelayed_stores_.contains(id);
    const bool is_overdue =
        held_servers.contains(store.server)
            ? failed_stores.contains(id)
            : is_undelayed || monitor_.GetExclusions(id).GetUnplannedAbsence(now) > delay;
    const bool is_lost = !store.is_leaving && is_overdue && up_server_count >= kMinUpServerCount;
    if (std::exchange(store.is_presumed_lost, is_lost) == is_lost) continue;
    has_changed = true;
    if (!is_lost) continue;
    MarkCovered("metadata.early_evacuation");
    evacuated_stores_.insert(id);
    const std::string cause = is_undelayed ? "are down and delay a removal"
                                           : fmt::format("failed {:g} s ago", ToSeconds(delay));
    context_.log.AddRecurringEvent(
        fmt::format("devices of {} {}; their data is re-mirrored unless they return",
                    context_.state.GetServerOf(id).name(), cause));
  }
  return has_changed;
}

void EarlyEvacuation::SkipDelayOfPeers(StoreId store) {
  const GlobalState& state = context_.state;
  // A pause or a clean stop must not start a re-mirroring.
  const Duration min_absence = GetEvacuationDelay(context_.node.GetTiming()) / 8;
  for (const SegmentId id : state.stores.at(store).segments) {
    for (const StoreId home : state.GetHomes(id)) {
      if (home != store && monitor_.IsDown(home) &&
          monitor_.GetExclusions(home).GetUnplannedAbsence(context_.GetTime()) > min_absence) {
        undelayed_stores_.insert(home);
      }
    }
  }
}

FormerHomes EarlyEvacuation::TakeFormerHomes() {
  const GlobalState& state = context_.state;
  FormerHomes former_homes;
  std::erase_if(evacuated_stores_, [&](StoreId store) {
    if (!state.stores.contains(store)) return true;
    if (!monitor_.IsUp(store) || context_.placement.stores.at(store).IsEvacuated()) return false;
    for (const SegmentId id : state.stores.at(store).segments) {
      const SegmentConfig& config = state.FindSegment(id)->config;
      const auto is_new = [&](StoreId home) {
        return config.FindReplica(home) == nullptr || config.IsExtraReplica(home);
      };
      const Homes homes = state.GetHomes(id);
      if (config.IsExtraReplica(store) || std::ranges::count(homes, store) != 0 ||
          std::ranges::count_if(homes, is_new) != 1) {
        continue;
      }
      const size_t home_index = std::ranges::find_if(homes, is_new) - homes.begin();
      // A new third home may be a slot that has not moved, because a move shifts third homes.
      if (home_index >= kMinCopyCount) continue;
      const HomeSlots slots = state.placement.disks.at(id.disk).GetHomeSlots(id.index);
      former_homes[{id.disk, slots[home_index]}] = store;
    }
    return true;
  });
  return former_homes;
}

}  // namespace petal
