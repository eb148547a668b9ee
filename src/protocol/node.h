#pragma once

#include <string>

#include "protocol/cluster_options.h"
#include "protocol/messages.pb.h"
#include "protocol/revocation_list.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace petal {

// The environment and identity of one node on one event loop. It outlives the node's parts.
struct Node {
  EventLoop& loop;
  Network& network;
  ClusterOptions cluster;
  pb::Role role;
  std::string name;
  RevocationList revocations;
  // On a storage server or gateway: the committed level, as of the last map update.
  FeatureLevel feature_level = kMinFeatureLevel;

  const Timing& GetTiming() const { return cluster.timing; }
};

}  // namespace petal
