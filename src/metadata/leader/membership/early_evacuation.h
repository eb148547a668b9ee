#pragma once

#include <set>

#include "metadata/leader/membership/store_monitor.h"

namespace petal {

// Lets the planner move the slots of a store that is down without notice, slow or flapping, long
// before its expulsion, and reverse the unfinished moves if the store comes back. See
// journal/early-remirroring.md.
class EarlyEvacuation {
 public:
  EarlyEvacuation(LeaderContext& context, const StoreMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  // Sets PlacementStore::is_presumed_lost, but on `held_servers` only for `failed_stores`. Returns
  // whether the planner has new work.
  bool UpdateStores(const std::set<ServerId>& held_servers, const std::set<StoreId>& failed_stores,
                    size_t up_server_count);

  // An operator removes `store`, whose replicas stay until their segments have all copies. So the
  // stores that are down and share a segment with it are evacuated without the delay.
  void SkipDelayOfPeers(StoreId store);

  // Returns the slots that have moved off the stores that came back since the last call, and whose
  // data those still hold.
  FormerHomes TakeFormerHomes();

 private:
  LeaderContext& context_;
  const StoreMonitor& monitor_;
  // They have been presumed lost, and have not come back as members since.
  std::set<StoreId> evacuated_stores_;
  // They have been down since SkipDelayOfPeers.
  std::set<StoreId> undelayed_stores_;
};

}  // namespace petal
