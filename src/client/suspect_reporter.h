#pragma once

#include <map>
#include <string>

#include "protocol/leader_link.h"

namespace petal {

// Tells the leader which storage servers a gateway suspects. A single suspect is reported at once.
// Many share a message, and the pause after it grows with their number, so that the gateways of a
// large cluster do not saturate the leader when many servers fail.
class SuspectReporter {
 public:
  SuspectReporter(Node& node, LeaderLink& leader)
      : node_(node), leader_(leader), timer_(node.loop) {}

  // A report may be lost, so the caller repeats it for as long as it applies.
  void Report(const std::string& address, bool is_persistent);

 private:
  void SendReports();

  Node& node_;
  LeaderLink& leader_;
  // By address, whether the failure is persistent.
  std::map<std::string, bool> waiting_;
  Time next_send_time_;
  Timer timer_;
};

}  // namespace petal
