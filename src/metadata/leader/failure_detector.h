#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <string>

#include "metadata/leader/overload_estimator.h"
#include "metadata/leader/server_sessions.h"

namespace petal {

// Decides whether a suspected storage server is down. A refused connection is proof. Silence counts
// only if another storage server confirms it, so neither a paused leader nor a bad link to the
// leader takes a healthy server out.
class FailureDetector {
 public:
  FailureDetector(LeaderContext& context, StoreMonitor& monitor, ServerSessions& sessions)
      : context_(context), monitor_(monitor), sessions_(sessions) {}

  // Probes the server at `address`, unless it is down or being probed.
  void Suspect(const std::string& address);
  bool IsSuspected(const std::string& address) const { return probing_.contains(address); }

  // Returns whether a call to `store` is pointless: it is down, or the leader has not heard from it
  // for several heartbeats. In the latter case it may still serve gateways.
  bool IsUnreachable(StoreId store) const;

  // Returns whether to act on the report of a gateway or a slow seal. In an overloaded cluster
  // these name every server all the time, so probes of servers that have recently answered one
  // share a limited rate.
  bool AdmitReport(const std::string& address);

  // Suspects the servers that have missed their heartbeats, a limited number per call.
  void Tick();

 private:
  enum class Verdict { kAlive, kRefused, kSilent, kInconclusive };
  struct Round;

  Task<> Probe(std::string address);
  Task<Verdict> RunRound(std::string address, bool may_use_session);
  Task<> WatchRound(std::shared_ptr<Round> round, std::string address);
  void AskWitnesses(const std::shared_ptr<Round>& round, const std::string& address);
  std::vector<std::shared_ptr<Channel>> ChooseWitnesses(const std::string& address);
  std::vector<StoreId> ListStoresNotDown(const std::string& address) const;

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& sessions_;
  OverloadEstimator overload_{context_.node.GetTiming().probe_timeout};
  absl::flat_hash_set<std::string> probing_;
  // The next Tick continues after this address.
  std::string last_suspected_address_;
  // Servers take turns as witnesses.
  std::string next_witness_address_;
  // The probes that began without a session.
  size_t connecting_count_ = 0;
  // When each server last answered a probe, and the token bucket for probing those again.
  absl::flat_hash_map<std::string, Time> answer_times_;
  Time next_repeat_time_;
  // When each server without a session was first probed.
  std::map<std::string, Time> unregistered_times_;
  TaskScope tasks_;
};

}  // namespace petal
