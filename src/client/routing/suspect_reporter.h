#pragma once

#include <map>
#include <set>

#include "client/routing/suspicion.h"
#include "protocol/leader_link.h"

namespace petal {

// Tells the leader which storage servers a gateway suspects. A new suspicion is reported at once,
// and a lasting one ever more rarely. Many share a message, and the pause after it grows with their
// number, so that the gateways of a large cluster do not saturate the leader when many servers
// fail.
class SuspectReporter {
 public:
  SuspectReporter(Node& node, LeaderLink& leader)
      : node_(node), leader_(leader), timer_(node.loop) {}

  // A report may be dropped, so the caller repeats it for as long as it applies.
  void Report(Suspicion suspicion);

 private:
  // The last report of a suspicion, and how long after it the next one is due.
  struct Repetition {
    Time time;
    Duration interval{};
  };

  void SendReports();

  Node& node_;
  LeaderLink& leader_;
  std::map<Suspicion, Repetition> repetitions_;
  std::set<Suspicion> waiting_;
  Time next_send_time_;
  // The last servers of a failed rack are suspected right after a message with many others.
  Time new_suspicion_send_time_;
  Timer timer_;
};

}  // namespace petal
