#pragma once

#include <list>
#include <string>

#include "protocol/leader_link.h"
#include "storage/store_set.h"

namespace petal {

// Applies the leader's write limits to the stores of one thread, and forwards the requests of
// gateways for higher ones.
class WriteLimitUpdater {
 public:
  WriteLimitUpdater(const Node& node, const StoreSet& stores, LeaderLink& leader)
      : node_(node), stores_(stores), leader_(leader) {}

  // Call it for each heartbeat, and ApplyLimits with its answer.
  void RecordHeartbeat() { sent_refreshes_.splice(sent_refreshes_.end(), unsent_refreshes_); }
  void ApplyLimits(const pb::WriteLimits& limits);

  // Answers refresh_write_limits.
  void RefreshLimits(Responder responder);
  // Answers request_space, with Aborted if no leader does.
  void ForwardSpaceRequest(const std::string& gateway, const pb::Request& request,
                           Responder responder) {
    tasks_.Spawn(CallLeader(gateway, request, std::move(responder)));
  }

 private:
  Task<> CallLeader(std::string gateway, pb::Request request, Responder responder);

  const Node& node_;
  const StoreSet& stores_;
  LeaderLink& leader_;
  // They wait for the next heartbeat, and for the answer to one.
  std::list<Responder> unsent_refreshes_;
  std::list<Responder> sent_refreshes_;
  TaskScope tasks_;
};

}  // namespace petal
