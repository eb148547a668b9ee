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

  // Returns the slots that have moved off the stores that came back since the last call, and whose
  // data those still hold.
  FormerHomes TakeFormerHomes();

 private:
  LeaderContext& context_;
  const StoreMonitor& monitor_;
  // They have been presumed lost, and have not come back as members since.
  std::set<StoreId> evacuated_stores_;
};

}  // namespace petal
