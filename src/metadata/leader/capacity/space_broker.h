#pragma once

#include <map>
#include <vector>

#include "metadata/leader/membership/membership_manager.h"

namespace petal {

// Finds the space for a write that a store does not accept, although the cluster is below its
// usable capacity. It transfers quota from the other stores, or moves a slot off a store that is
// full.
class SpaceBroker {
 public:
  SpaceBroker(LeaderContext& context, ServerSessions& servers, MembershipManager& membership)
      : context_(context), servers_(servers), membership_(membership) {}

  // Answers request_space.
  Task<CallResult> HandleRequest(pb::RequestSpace request);

 private:
  // Fails with Unavailable while a move frees the space on a device, and with ResourceExhausted if
  // none can.
  Task<Status> EnsureDeviceSpace(const SpaceLedger::Demands& demands);
  // Returns once `stores` have reported their usage and applied their limits, or have timed out.
  Task<> RefreshLimits(const std::vector<StoreId>& stores);

  LeaderContext& context_;
  ServerSessions& servers_;
  MembershipManager& membership_;
  // Held during a request, so that each sees the transfers of the earlier ones.
  Semaphore lock_{context_.node.loop, 1};
  // When a copy off each full store was last seen.
  std::map<StoreId, Time> relief_times_;
};

}  // namespace petal
