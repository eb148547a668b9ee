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
  for (auto& [id, store] : context_.placement.stores) {
    const bool is_overdue = held_servers.contains(store.server)
                                ? failed_stores.contains(id)
                                : monitor_.GetExclusions(id).GetUnplannedAbsence(now) > delay;
    const bool is_lost = !store.is_leaving && is_overdue && up_server_count >= kMinUpServerCount;
    if (std::exchange(store.is_presumed_lost, is_lost) == is_lost) continue;
    has_changed = true;
    if (!is_lost) continue;
    MarkCovered("metadata.early_evacuation");
    evacuated_stores_.insert(id);
    context_.log.AddRecurringEvent(
        fmt::format("devices of {} failed {:g} s ago; their data is re-mirrored unless they return",
                    context_.state.GetServerOf(id).name(), ToSeconds(delay)));
  }
  return has_changed;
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
      const HomeSlots slots = state.placement.disks.at(id.disk).GetHomeSlots(id.index);
      former_homes[{id.disk, slots[std::ranges::find_if(homes, is_new) - homes.begin()]}] = store;
    }
    return true;
  });
  return former_homes;
}

}  // namespace petal
