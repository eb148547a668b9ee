#pragma once

#include <map>
#include <set>
#include <string>

#include "metadata/leader/sessions/gateway_sessions.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// By address, the level in the latest hello of each metadata server.
using MemberFeatureLevels = std::map<std::string, FeatureLevel>;

// Commits the leader's feature level once every node supports it, and then refuses older nodes.
class FeatureGate {
 public:
  // `member_levels` must outlive the gate.
  FeatureGate(LeaderContext& context, const MemberFeatureLevels& member_levels,
              ServerSessions& servers, GatewaySessions& gateways);

  // Fails if `peer` is a node below the level that is or may be committed.
  Status CheckPeer(const pb::Hello& peer) const;
  // The same for the latest hello of the metadata server at `address`, if it has sent one.
  // An older `petal` may give commands, but cannot run the gateway that some of them need.
  Status CheckAdminRequest(const pb::Hello& peer, const pb::AdminRequest& request) const;
  Status CheckMember(const std::string& address) const;

  // The nodes that hold the level back, because they run an older release or are not connected.
  // Expelled stores, and absent gateways without disks, do not count.
  std::set<std::string> ListBlockingNodes() const;
  // The metadata servers that are not known to support the level of this leader.
  std::set<std::string> ListOutdatedMembers() const;

 private:
  Status CheckLevel(const std::string& name, FeatureLevel level) const;
  Task<> CommitLevel(FeatureLevel level);
  Task<> RaiseLevel();

  LeaderContext& context_;
  const MemberFeatureLevels& member_levels_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  const FeatureLevel target_level_;
  FeatureLevel required_level_;
  const bool is_new_cluster_ = context_.state.last_disk_id == 0;
  TaskScope tasks_;
};

}  // namespace petal
