#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/id_map.h"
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
    uint64_t restored_block_count = 0;
    uint64_t capacity_bytes = 0;
  };

  Counters Get(StoreId store) const {
    const auto entry = counters_.find(store);
    return entry == counters_.end() ? Counters() : entry->second;
  }

  // Also updates the planner's input in `state`.
  void RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat, const GlobalState& state,
                       PlacementInput& placement, Time now);

  // The stores at `address` have registered a new boot.
  void RecordRegistration(const std::string& address, Time now) {
    RecordBoot(registrations_[address], now);
  }
  // When a store last started, other than in a restart loop.
  Time GetBootTime() const { return boot_time_; }

 private:
  struct BootSeries {
    Time last_time;
    int count = 0;
  };

  void RecordBoot(BootSeries& series, Time now);

  IdMap<StoreId, Counters> counters_;
  absl::flat_hash_map<std::string, BootSeries> registrations_;
  absl::flat_hash_map<StoreId, BootSeries> first_heartbeats_;
  Time boot_time_;
};

}  // namespace petal
