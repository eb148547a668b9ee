#pragma once

#include <map>
#include <vector>

#include "metadata/leader/sessions/gateway_sessions.h"
#include "metadata/leader/sessions/server_sessions.h"
#include "protocol/problem_set.h"

namespace petal {

// The problems in the latest heartbeat of each storage server thread and gateway thread. It ignores
// the kinds of another role, and a gateway's reports about disks that it does not have.
class ReportedProblems {
 public:
  explicit ReportedProblems(LeaderContext& context) : context_(context) {}

  void RecordHeartbeat(const ServerSession& session, const pb::ServerHeartbeat& heartbeat);
  void RecordHeartbeat(const GatewaySession& session, const pb::GatewayHeartbeat& heartbeat);

  // First forgets the reports of senders that have fallen silent.
  void AddProblems(ProblemSet& problems);

 private:
  // The node's name, and the thread's address or shard index.
  using Sender = std::pair<std::string, std::string>;
  struct Entry {
    Time time;
    std::vector<Problem> problems;
  };

  std::optional<Problem> DecodeReport(const pb::Hello& peer, const pb::ProblemReport& report) const;
  void ReplaceEntry(const Sender& sender, std::vector<Problem> problems);

  LeaderContext& context_;
  std::map<Sender, Entry> entries_;
};

}  // namespace petal
