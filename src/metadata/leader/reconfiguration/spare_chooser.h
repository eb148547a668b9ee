#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <functional>

#include "base/id_map.h"
#include "metadata/leader/membership/store_monitor.h"

namespace petal {

// Chooses the stores that take new writes in place of absent replicas.
class SpareChooser {
 public:
  SpareChooser(LeaderContext& context, StoreMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  // Returns a store that may join, on a server that `config` does not use; 0 if there is none.
  // Successive calls spread the spares evenly, away from the stores that inherit the reads.
  // In a cluster much larger than the disk's ring, it prefers the stores of that ring, to which
  // the gateway is already connected. It reserves the segment's size on the spare. It returns a
  // store that is out of space only if writes would otherwise have one copy.
  StoreId ChooseSpare(SegmentId id, const SegmentConfig& config,
                      const std::function<bool(StoreId)>& is_usable);

  // While segment `id` refuses writes for lack of space, no store waits to rejoin it, and a full
  // spare leaves once another store has space.
  void AdjustForLackOfSpace(SegmentId id, StoreId store, StoreFacts& facts) const;

 private:
  bool HasCandidateWithSpace(SegmentId id, const SegmentConfig& config) const;
  // Adds the neighbors of the absent stores of `config` to `added_load_counts_`.
  void CountInheritedReads(const SegmentConfig& config);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  // Until `added_load_expiry_`: for how many segments each store was chosen as a spare, or inherits
  // the reads of one of `counted_stores_`.
  IdMap<StoreId, size_t> added_load_counts_;
  absl::flat_hash_set<StoreId> counted_stores_;
  Time added_load_expiry_;
};

// Returns the number of servers in the write set of `config`.
size_t CountMemberServers(const GlobalState& state, const SegmentConfig& config);

// Returns the value of `lacks_spare_space` for `config`, which is to follow that of `facts`.
bool LacksSpareSpace(const LeaderContext& context, const SegmentFacts& facts,
                     const SegmentConfig& config, absl::FunctionRef<StoreFacts(StoreId)> get_store);

}  // namespace petal
