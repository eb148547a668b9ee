#pragma once

#include "base/status.h"
#include "protocol/admin.pb.h"
#include "protocol/cluster_options.h"
#include "protocol/leader_finder.h"
#include "protocol/required_feature.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"

namespace petal {

// Sends administration requests to the leader. Calls may be concurrent, and share one connection.
class AdminClient {
 public:
  AdminClient(EventLoop& loop, Network& network, ClusterOptions cluster)
      : node_{loop, network, std::move(cluster), pb::ROLE_ADMIN, "admin"},
        finder_(node_),
        connect_lock_(loop, 1) {}

  // Finds the leader, sends it `request` and retries through leader changes, so that a change is
  // applied at most once. After `timeout` it fails with DeadlineExceeded, and the change may or may
  // not have been applied. Every error message is one line that names the cause and the remedy.
  Task<StatusOr<pb::AdminResponse>> Call(pb::AdminRequest request, Duration timeout);

 private:
  Task<StatusOr<std::shared_ptr<Channel>>> GetChannel(Time deadline);
  Task<Status> CheckSupports(RequiredFeature feature, Duration timeout);

  Node node_;
  LeaderFinder finder_;
  Semaphore connect_lock_;
  std::shared_ptr<Channel> channel_;
  // A lower bound of the committed level.
  FeatureLevel feature_level_ = 0;
};

// AdminClient::Call on a connection of its own.
Task<StatusOr<pb::AdminResponse>> CallAdmin(EventLoop& loop, Network& network,
                                            ClusterOptions cluster, pb::AdminRequest request,
                                            Duration timeout);

}  // namespace petal
