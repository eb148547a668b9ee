#pragma once

#include <optional>
#include <set>

#include "metadata/leader/membership/store_monitor.h"
#include "protocol/channel.h"

namespace petal {

// A store's first map update deletes the replicas that were dropped during its absence. This class
// lists them again, as offline, in the segments that lack two running current replicas. It drops
// one before those exist only if a second copy waits for its space.
class ReturnedReplicas {
 public:
  ReturnedReplicas(LeaderContext& context, const StoreMonitor& monitor);

  // Call it before that update, for the stores of a committed registration.
  Task<Status> KeepReplicas(Channel& channel, const pb::RegisterServer& registration);

 private:
  // A store of which a new leader has not heard does not count.
  size_t CountRunningCopies(const SegmentConfig& config) const;
  bool MayLackAnyCopy() const;
  bool IsSpaceNeeded(StoreId store) const;
  bool WaitsForSpace(SegmentId id, StoreId store) const;
  Task<> ReleaseNeededSpace();
  // Returns the segment whose returned replica on `store` is to be dropped now.
  std::optional<SegmentId> ChooseDroppedReplica(StoreId store) const;

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  // The stores that may have a returned replica.
  std::set<StoreId> stores_;
  TaskScope tasks_;
};

}  // namespace petal
