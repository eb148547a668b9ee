#pragma once

#include <functional>
#include <map>
#include <string>

#include "metadata/leader/server_sessions.h"

namespace petal {

// Decides whether a suspected storage server is down. A refused connection is proof. Silence counts
// only if another storage server confirms it, so neither a paused leader nor a bad link to the
// leader takes a healthy server out.
class FailureDetector {
 public:
  // `on_silent` runs for each store of a server that becomes silent.
  FailureDetector(LeaderContext& context, StoreMonitor& monitor, ServerSessions& sessions,
                  std::function<void(StoreId)> on_silent)
      : context_(context),
        monitor_(monitor),
        sessions_(sessions),
        on_silent_(std::move(on_silent)) {}

  // Probes the server at `address`, unless it is down or being probed.
  void Suspect(const std::string& address);
  bool IsSuspected(const std::string& address) const { return probing_.contains(address); }

  // As Suspect, for a gateway's report. If no probe is answered promptly, the server is silent from
  // then until the verdict. Few servers are silent at once, and none soon after a false alarm.
  void HandleGatewayReport(const std::string& address);
  bool IsSilent(StoreId store) const;
  // Only while `store` is silent. The monitor then has the verdict.
  Future<bool> WaitForVerdict(StoreId store);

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
  enum class Suspicion { kProbing, kReported };
  struct Round;

  Task<> Probe(std::string address);
  Task<> ConfirmSilence(std::string address);
  void EndSilence(const std::string& address, bool is_false_alarm);
  Task<Verdict> RunRound(std::string address, bool may_use_session);
  std::vector<std::shared_ptr<Channel>> ChooseWitnesses(const std::string& address);
  std::vector<StoreId> ListStoresNotDown(const std::string& address) const;

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& sessions_;
  std::function<void(StoreId)> on_silent_;
  absl::flat_hash_map<std::string, Suspicion> probing_;
  // The silent servers, and who waits for the verdict on each.
  std::map<std::string, std::vector<std::function<void(bool)>>> silent_;
  // The last false alarm of any server, and of each.
  std::optional<Time> false_alarm_time_;
  std::map<std::string, Time> false_alarm_times_;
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
