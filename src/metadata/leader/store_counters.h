#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "metadata/global_state.h"
#include "protocol/messages.pb.h"

namespace petal {

// The counters of each store's last heartbeat.
class StoreCounters {
 public:
  struct Counters {
    // The start of the store that they describe; 0 before its first heartbeat.
    Epoch incarnation = 0;
    uint64_t commit_counter = 0;
    uint64_t repair_bytes = 0;
    double utilization = 0;
    bool has_repair_headroom = false;
  };

  Counters Get(StoreId store) const {
    const auto entry = counters_.find(store);
    return entry == counters_.end() ? Counters() : entry->second;
  }

  // Also updates the planner's input in `state`.
  void RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat, const GlobalState& state,
                       PlacementInput& placement, Time now);

  // When a store last registered a new boot.
  void RecordBoot(Time now) { boot_time_ = now; }
  Time GetBootTime() const { return boot_time_; }

 private:
  absl::flat_hash_map<StoreId, Counters> counters_;
  Time boot_time_;
};

}  // namespace petal
