#pragma once

#include <map>
#include <set>

#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// Detects the snapshot cuts that wait while a segment is stuck for the disk's owner. The leader may
// reach that segment's servers, and so consider it available.
class BlockedCutDetector {
 public:
  BlockedCutDetector(LeaderContext& context, GatewaySessions& gateways)
      : context_(context), gateways_(gateways) {}

  // Returns whether `heartbeat` has made IsBlocked true for some disk.
  bool RecordHeartbeat(const GatewaySession& session, const pb::GatewayHeartbeat& heartbeat);
  // Returns whether a segment has stayed stuck during a cut of `disk`, and is still stuck.
  bool IsBlocked(DiskId disk) const;

 private:
  struct Cut {
    Layer head_layer = 0;
    // The segments that each heartbeat from `first_report_time` to `last_report_time` has listed.
    std::set<uint32_t> stuck_indexes;
    Time first_report_time;
    Time last_report_time;
    bool is_blocked = false;
  };

  bool IsOwner(const GatewaySession& session, const DiskState& disk) const;
  bool HasExpired(const Cut& cut) const;

  LeaderContext& context_;
  GatewaySessions& gateways_;
  std::map<DiskId, Cut> cuts_;
};

}  // namespace petal
