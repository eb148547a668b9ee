#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>

#include "metadata/leader/membership/silence_reports.h"
#include "metadata/leader/membership/straggler_policy.h"

namespace petal {

// Probes suspected storage servers, and turns the results into exclusions. A server that a gateway
// and the leader both find late is bypassed at once. It is down if it refuses connections, or if
// another storage server confirms its silence, so neither a paused leader nor a bad link to the
// leader takes a healthy server out. The silence of a session in a relay or a tunnel counts only
// together with that of a direct connection.
class FailureDetector {
 public:
  FailureDetector(LeaderContext& context, StoreMonitor& monitor, ServerSessions& sessions);

  // Probes the server at `address`, unless it is down or being probed. In an overloaded cluster
  // every server is suspected all the time, so a call may be ignored; the caller repeats it.
  void Suspect(const std::string& address);
  bool IsSuspected(const std::string& address) const { return probes_.contains(address); }

  // Acts on one report of the gateway process `instance`. Its `others` are ignored. Unless
  // `may_start_exclusion`, a persistent report only extends an exclusion for that gateway.
  void HandleReport(const pb::Suspect& report, uint64_t instance, bool may_start_exclusion,
                    const std::string& gateway);

  // Returns whether a call to `store` is pointless: it is down, or the leader has not heard from it
  // for several heartbeats. In the latter case it may still serve gateways.
  bool IsUnreachable(StoreId store) const;

  // Suspects the servers that have missed their heartbeats.
  void Tick();

 private:
  enum class Verdict { kAlive, kRefused, kSilent, kInconclusive };
  // The route of the channel on which a round pings the server.
  enum class RouteKind { kDirect, kIndirect, kUnknown };
  struct Round;
  struct Probe {
    TestTarget target;
    // Of the last report of a gateway.
    Time report_time = Time::min();
    // The leader's ping is late, and that has not yet been acted on.
    bool is_late = false;
    // A gateway has reported only slow stores, so it gets answers.
    bool answers_gateway = false;
    // Compared with other devices if the server answers.
    std::set<StoreId> slow_stores;
  };

  Task<> RunProbe(TestTarget target);
  Task<Verdict> RunRound(TestTarget target, bool may_use_session);
  Task<> WatchForLateness(std::shared_ptr<SpeedTest> test);
  Task<> WatchForSilence(std::shared_ptr<Round> round, TestTarget target);
  RouteKind GetRouteKind(const ServerSession& session) const;
  // Pings `address` on a new connection, and returns at `deadline`. For RouteKind::kIndirect, it
  // waits up to kMaxSilenceTimeout if the server's host has accepted the connection by then.
  Task<> ProbeDirectPath(std::shared_ptr<Round> round, std::string address, Time deadline);
  // How long a late server may stay silent before it is down.
  Duration GetSilenceTimeout(const std::string& address) const;
  void AskPeers(const std::shared_ptr<Round>& round, const TestTarget& target);
  bool IsReported(const Probe& probe) const;
  void BypassIfReported(Probe& probe);
  void ApplyVerdict(const Probe& probe, Verdict verdict);
  bool HasMissedHeartbeats(const ServerSession& session, Duration heartbeat_interval) const;

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& sessions_;
  PeerComparison comparison_;
  StragglerPolicy stragglers_;
  SilenceReports silence_reports_{context_, monitor_};
  // By address.
  absl::flat_hash_map<std::string, Probe> probes_;
  // The next Tick continues after this address.
  std::string last_suspected_address_;
  // The probes that began without a session.
  size_t connecting_count_ = 0;
  // When each server last answered a probe, and the budget for probing those again.
  absl::flat_hash_map<std::string, Time> answer_times_;
  TokenBucket repeat_budget_;
  // When each server was last found silent.
  absl::flat_hash_map<std::string, Time> silence_times_;
  // When each server without a session was first probed.
  std::map<std::string, Time> unregistered_times_;
  TaskScope tasks_;
};

}  // namespace petal
