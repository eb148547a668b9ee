#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/copy_count.h"
#include "protocol/feature_level.h"

namespace petal {

// Timers that all nodes of a cluster share. None of them affects safety.
struct Timing {
  static constexpr Duration kDefaultElectionTimeout = 350ms;

  // Between a node's reports to the leader.
  Duration heartbeat_interval = 500ms;
  // A gateway reports a server that has left requests unanswered for this long, or for longer if
  // all round trips are long.
  Duration suspicion_timeout = 16ms;
  // The leader bypasses a reported server that is late by a tenth of this, or by more if other
  // servers have been late too. It declares it down if no peer then reaches it within this time.
  Duration probe_timeout = 150ms;
  // A device with an operation outstanding for this long goes offline.
  Duration device_timeout = 2s;
  // A server that has been down for this long is expelled, and its data is re-mirrored.
  Duration expulsion_timeout = 10min;
  // How long an owner may read after a segment's write set has accepted its epoch.
  Duration read_lease = 3s;
  // Each device verifies all of its data once in this time.
  Duration scrub_period = 168h;
  // The metadata servers replace a leader that is silent for one to two times this long. The
  // default hides a leader's failure within a second.
  Duration election_timeout = kDefaultElectionTimeout;

  // Scales a timeout that involves the leader, given for the default `election_timeout`.
  Duration ScaleLeaderTimeout(Duration timeout) const {
    return std::chrono::round<Duration>(
        timeout * (ToSeconds(election_timeout) / ToSeconds(kDefaultElectionTimeout)));
  }
};

class TlsContext;

// What every node and command needs to find its cluster.
struct ClusterOptions {
  // Nodes with another identifier are refused.
  std::string cluster_id;
  std::vector<std::string> metadata_addresses;
  Timing timing;
  // For new disks. Only the value of the metadata leader applies.
  uint32_t default_copy_count = kMinCopyCount;
  // This process's credential, from which it creates its networks. Null in a simulation.
  std::shared_ptr<const TlsContext> tls;
  // A simulation lowers this to run a node as an older release.
  FeatureLevel max_feature_level = kMaxFeatureLevel;

  // Below kMinFeatureLevel only in a test that creates the stored data of an earlier level.
  FeatureLevel GetMinFeatureLevel() const { return std::min(kMinFeatureLevel, max_feature_level); }
};

}  // namespace petal
