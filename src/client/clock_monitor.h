#pragma once

#include <map>
#include <string>

#include "client/saved_client.pb.h"
#include "protocol/messages.pb.h"
#include "protocol/node.h"

namespace petal {

// Compares this gateway's clock with those of the storage servers. A clock that is slow, or that
// has omitted a suspension, would let a read lease outlast the leader's wait for it. A delayed
// message never counts as such a lag.
class ClockMonitor {
 public:
  explicit ClockMonitor(const Node& node) : node_(node) {}

  // Returns whether this clock has fallen behind that of `server` since the last such result.
  bool DetectLag(const std::string& server, const pb::ClockReport& report);

  // A successor process inherits the leases, so it needs the bounds from before their grants.
  void SaveState(pb::SavedClient& saved) const;
  void RestoreState(const pb::SavedClient& saved);

 private:
  struct OffsetBound {
    // The server's clock is at most this far ahead, unless this one has lagged.
    Duration max_offset{};
    Time time;
  };

  const Node& node_;
  std::map<std::string, OffsetBound> bounds_;
};

}  // namespace petal
