#include "metadata/leader/membership/failure_detector.h"

#include <algorithm>

#include "base/coverage.h"

namespace petal {
namespace {

// A new leader has no sessions, and each probe without one costs it a TLS handshake.
constexpr size_t kMaxConnectingCount = 32;
constexpr TokenBucket::Rate kRepeatRate{.burst_count = 32, .refill_interval = 10ms};
constexpr int kMaxRoundCount = 4;
constexpr int kMissedHeartbeatCount = 3;
constexpr Duration kUnconfirmedTimeout = 3s;
constexpr Duration kRegistrationTimeout = 15s;
constexpr Duration kQuickReturnTime = 5s;
constexpr Duration kMaxSilenceTimeout = 2s;
// Shorter than the round trips at which a handshake exceeds the probe timeout.
constexpr Duration kHandshakePollInterval = 10ms;

}  // namespace

// The answers to one direct probe and to the peers' probes.
struct FailureDetector::Round {
  explicit Round(EventLoop& loop) : verdict(loop) {}

  void Decide() {
    if (has_direct_probe_failed && is_confirmed) verdict.GetSetter()(Verdict::kSilent);
    if (has_direct_probe_failed && pending_peer_count == 0)
      verdict.GetSetter()(Verdict::kInconclusive);
  }

  void FailDirectProbe() {
    has_direct_probe_failed = true;
    Decide();
  }

  Future<Verdict> verdict;
  RouteKind route_kind = RouteKind::kDirect;
  bool has_direct_probe_failed = false;
  // Unset until the peers are asked.
  std::optional<size_t> pending_peer_count;
  bool is_confirmed = false;
};

FailureDetector::FailureDetector(LeaderContext& context, StoreMonitor& monitor,
                                 ServerSessions& sessions)
    : context_(context),
      monitor_(monitor),
      sessions_(sessions),
      comparison_(context, monitor, sessions, std::bind_front(&FailureDetector::IsSuspected, this)),
      stragglers_(context, monitor, sessions, comparison_) {}

void FailureDetector::Suspect(const std::string& address) {
  if (IsSuspected(address)) return;
  const std::vector<StoreId> stores = sessions_.ListStores(address);
  if (std::ranges::all_of(stores, [&](StoreId store) { return monitor_.IsDown(store); })) return;
  if (sessions_.FindSession(address) == nullptr) {
    if (connecting_count_ >= kMaxConnectingCount) return;
  } else if (const auto answer = answer_times_.find(address); answer != answer_times_.end()) {
    const Time now = context_.GetTime();
    if (now - answer->second < ProbeTimeout::kMemory && !repeat_budget_.TakeToken(kRepeatRate, now))
      return;
  }
  const TestTarget target{context_.state.store_boots.at(stores.front()).server, address};
  probes_[address].target = target;
  tasks_.Spawn(RunProbe(target));
}

void FailureDetector::HandleReport(const pb::Suspect& report, uint64_t instance,
                                   bool may_start_exclusion, const std::string& gateway) {
  if (report.slow_stores().empty()) {
    std::vector<StoreId> isolated = sessions_.ListStores(report.address());
    std::erase_if(isolated, [&](StoreId store) {
      return !monitor_.GetExclusions(store).Contains(ExclusionReason::kIsolated);
    });
    monitor_.Exclude(isolated, ExclusionReason::kDown, "it does not answer");
  }
  Suspect(report.address());
  if (const auto entry = probes_.find(report.address()); entry != probes_.end()) {
    Probe& probe = entry->second;
    probe.report_time = context_.GetTime();
    if (!report.slow_stores().empty()) probe.answers_gateway = true;
    for (const StoreId store : report.slow_stores()) {
      const ServerSession* session = sessions_.FindSession(store);
      if (session != nullptr && session->address == report.address())
        probe.slow_stores.insert(store);
    }
    BypassIfReported(probe);
  }
  if (!report.is_persistent() && !report.slow_stores().empty()) return;
  std::vector<StoreId> stores = sessions_.ListStores(report.address());
  if (stores.empty()) return;
  const ServerId server = context_.state.store_boots.at(stores.front()).server;
  silence_reports_.RecordReport(instance, server, report.is_persistent());
  if (!report.is_persistent()) return;
  if (silence_reports_.IsGatewayIsolated(instance, server)) {
    context_.log.AddRecurringEvent(
        gateway + " reaches at most one storage server; no further server is bypassed for it");
    may_start_exclusion = false;
  }
  std::erase_if(stores, [&](StoreId store) {
    return !may_start_exclusion &&
           !monitor_.GetExclusions(store).Contains(ExclusionReason::kUnreachable, instance);
  });
  monitor_.Exclude(stores, ExclusionReason::kUnreachable, gateway, instance);
}

bool FailureDetector::HasMissedHeartbeats(const ServerSession& session,
                                          Duration heartbeat_interval) const {
  return context_.GetTime() - session.channel->GetLastReceiveTime() >
         kMissedHeartbeatCount * heartbeat_interval;
}

bool FailureDetector::IsUnreachable(StoreId store) const {
  if (monitor_.IsDown(store)) return true;
  const Timing& timing = context_.node.GetTiming();
  const ServerSession* session = sessions_.FindSession(store);
  const Duration interval =
      std::max(timing.heartbeat_interval, timing.ScaleLeaderTimeout(timing.heartbeat_interval));
  return session != nullptr && HasMissedHeartbeats(*session, interval);
}

void FailureDetector::Tick() {
  silence_reports_.RemoveExpiredReports();
  std::vector<std::string> addresses;
  for (const auto& [address, stores] : sessions_.GetEndpoints()) {
    const ServerSession* session = sessions_.FindSession(address);
    if (session != nullptr) {
      unregistered_times_.erase(address);
      if (!HasMissedHeartbeats(*session, context_.node.GetTiming().heartbeat_interval)) continue;
    }
    addresses.push_back(address);
  }
  std::ranges::rotate(addresses, std::ranges::upper_bound(addresses, last_suspected_address_));
  for (const std::string& address : addresses) {
    if (connecting_count_ < kMaxConnectingCount) last_suspected_address_ = address;
    Suspect(address);
  }
}

// Without a recent report, only the leader's own link may be slow.
bool FailureDetector::IsReported(const Probe& probe) const {
  return probe.report_time >= context_.GetTime() - 2 * context_.node.GetTiming().suspicion_timeout;
}

void FailureDetector::BypassIfReported(Probe& probe) {
  if (!probe.is_late || !IsReported(probe) || !stragglers_.MayBypass(probe.target)) {
    return;
  }
  probe.is_late = false;
  stragglers_.HandleLateTarget(probe.target);
}

Task<> FailureDetector::WatchForLateness(std::shared_ptr<SpeedTest> test) {
  // A new leader has no peers to compare with until they have registered.
  while (!test->result) {
    const PeerComparison::Verdict verdict = co_await comparison_.Compare(test);
    if (verdict != PeerComparison::Verdict::kLate) continue;
    Probe& probe = probes_.at(test->target.address);
    probe.is_late = true;
    co_return BypassIfReported(probe);
  }
}

// A server whose round trip exceeds the timeout would otherwise be down after each registration.
// Other sessions ignore their delay, which may only show the load of a cold start.
Duration FailureDetector::GetSilenceTimeout(const std::string& address) const {
  const Duration timeout = context_.node.GetTiming().probe_timeout;
  const ServerSession* session = sessions_.FindSession(address);
  const auto silence = silence_times_.find(address);
  if (session == nullptr || silence == silence_times_.end() ||
      session->registration_time - silence->second > kQuickReturnTime) {
    return timeout;
  }
  return std::max(timeout, std::min(2 * session->subscription_delay, kMaxSilenceTimeout));
}

void FailureDetector::AskPeers(const std::shared_ptr<Round>& round, const TestTarget& target) {
  const std::vector<const ServerSession*> peers = comparison_.ChoosePeers(target);
  round->pending_peer_count = peers.size();
  for (const ServerSession* peer : peers) {
    peer->channel->Call(MakeProbe(target.address), 2 * context_.node.GetTiming().probe_timeout,
                        [round](const CallResult& result) {
                          round->pending_peer_count = round->pending_peer_count.value_or(1) - 1;
                          if (result.ok() && result->is_reachable())
                            round->verdict.GetSetter()(Verdict::kAlive);
                          if (result.ok()) round->is_confirmed = true;
                          round->Decide();
                        });
  }
  round->Decide();
}

Task<> FailureDetector::WatchForSilence(std::shared_ptr<Round> round, TestTarget target) {
  // A peer's first probe costs the server a TLS handshake, so they are asked only once it is late.
  for (Duration elapsed{}; elapsed < comparison_.GetTimeout(target);) {
    const Duration timeout = comparison_.GetTimeout(target);
    const Duration delay = elapsed == Duration::zero() ? timeout / 2 : timeout - elapsed;
    co_await Sleep(context_.node.loop, delay);
    elapsed += delay;
    // A gateway still gets answers, so the peers may show in time that only this link is slow.
    if (probes_.at(target.address).answers_gateway) break;
  }
  const Timing& timing = context_.node.GetTiming();
  const Time deadline = context_.GetTime() + GetSilenceTimeout(target.address);
  // A new leader has no peer to ask until one has registered.
  while (sessions_.GetSessions().empty() && context_.GetTime() < deadline)
    co_await Sleep(context_.node.loop, timing.suspicion_timeout / 4);
  AskPeers(round, target);
  if (round->route_kind != RouteKind::kDirect)
    co_await ProbeDirectPath(round, target.address, deadline);
  co_await Sleep(context_.node.loop, std::max(deadline - context_.GetTime(), Duration::zero()));
  round->FailDirectProbe();
}

FailureDetector::RouteKind FailureDetector::GetRouteKind(const ServerSession& session) const {
  const pb::Hello& hello = session.channel->GetPeer();
  if (hello.uses_tunnel() || hello.has_relayed_credential()) return RouteKind::kIndirect;
  // An earlier release does not declare its tunnel. To limit the leader's handshakes, that matters
  // only if the verdict could admit writes with one copy.
  return hello.feature_level() >= kFeatureLevelV07 || monitor_.HasTwoServersWithout(session.stores)
             ? RouteKind::kDirect
             : RouteKind::kUnknown;
}

Task<> FailureDetector::ProbeDirectPath(std::shared_ptr<Round> round, std::string address,
                                        Time deadline) {
  MarkCovered("metadata.direct_path_probe");
  const Time handshake_deadline = context_.GetTime() + kMaxSilenceTimeout;
  const auto channel = Channel::Connect(context_.node, pb::ROLE_STORAGE, address);
  // A refusal proves no exit here: it may come from the firewall that the session avoids.
  channel->Call(MakePing(), kMaxSilenceTimeout, [round](const CallResult& result) {
    if (result.ok()) round->verdict.GetSetter()(Verdict::kAlive);
  });
  while (context_.GetTime() < deadline) {
    co_await Sleep(context_.node.loop,
                   std::min(kHandshakePollInterval, deadline - context_.GetTime()));
    if (round->route_kind == RouteKind::kIndirect && channel->IsHandshaking())
      deadline = std::max(deadline, handshake_deadline);
  }
}

Task<FailureDetector::Verdict> FailureDetector::RunRound(TestTarget target, bool may_use_session) {
  const auto round = std::make_shared<Round>(context_.node.loop);
  const ServerSession* session = sessions_.FindSession(target.address);
  const auto channel = session != nullptr && may_use_session
                           ? session->channel
                           : Channel::Connect(context_.node, pb::ROLE_STORAGE, target.address);
  if (session != nullptr && may_use_session) round->route_kind = GetRouteKind(*session);
  pb::Request request = MakePing();
  if (session == nullptr) request.set_announce_leader(context_.node.name);
  const auto on_done = [round, direct = channel.get()](const Status& status) {
    const auto decide = round->verdict.GetSetter();
    if (status.ok()) decide(Verdict::kAlive);
    // The relay or the tunnel may have failed. The next round connects directly.
    if (round->route_kind == RouteKind::kIndirect) decide(Verdict::kInconclusive);
    if (absl::IsFailedPrecondition(direct->GetCloseReason())) decide(Verdict::kRefused);
    // A process that is exiting resets connections before it refuses them.
    if (absl::IsAborted(direct->GetCloseReason())) decide(Verdict::kInconclusive);
    round->FailDirectProbe();
  };
  TaskScope watchers;
  watchers.Spawn(WatchForLateness(comparison_.StartTest(target, *channel, request, on_done)));
  watchers.Spawn(WatchForSilence(round, target));
  co_return co_await round->verdict;
}

Task<> FailureDetector::RunProbe(TestTarget target) {
  MarkCovered("metadata.probe");
  const std::string& address = target.address;
  Verdict verdict = Verdict::kInconclusive;
  Epoch session_epoch = 0;
  const size_t connection_count = sessions_.FindSession(address) == nullptr ? 1 : 0;
  connecting_count_ += connection_count;
  for (int round = 0; round < kMaxRoundCount && verdict == Verdict::kInconclusive; ++round) {
    if (round > 1) co_await Sleep(context_.node.loop, round * 2ms);
    const ServerSession* session = sessions_.FindSession(address);
    session_epoch = session == nullptr ? 0 : session->epoch;
    verdict = co_await RunRound(target, /*may_use_session=*/round == 0);
    // One series at a time costs the leader little.
    for (int ping = 1; ping < PeerComparison::kPingSeriesLength && verdict == Verdict::kAlive &&
                       probes_.size() == 1 && sessions_.FindSession(address) != nullptr &&
                       IsReported(probes_.at(address)) && probes_.at(address).slow_stores.empty();
         ++ping) {
      verdict = co_await RunRound(target, /*may_use_session=*/true);
    }
  }
  connecting_count_ -= connection_count;
  const Probe probe = std::move(probes_.extract(address).mapped());
  if (verdict == Verdict::kAlive) {
    answer_times_[address] = context_.GetTime();
    for (const StoreId store : probe.slow_stores)
      stragglers_.SuspectDevice({target.server, address, store});
  }
  // Otherwise the verdict is about an earlier process or connection.
  const ServerSession* session = sessions_.FindSession(address);
  if (session == nullptr || session->epoch == session_epoch) ApplyVerdict(probe, verdict);
}

void FailureDetector::ApplyVerdict(const Probe& probe, Verdict verdict) {
  const std::string& address = probe.target.address;
  const bool is_proven = verdict == Verdict::kRefused || verdict == Verdict::kSilent;
  std::string detail =
      verdict == Verdict::kRefused ? "its process has exited" : "it does not answer";
  if (!is_proven) {
    const ServerSession* session = sessions_.FindSession(address);
    const Time contact_time =
        session != nullptr
            ? session->channel->GetLastReceiveTime()
            : unregistered_times_.try_emplace(address, context_.GetTime()).first->second;
    const bool is_alive = verdict == Verdict::kAlive;
    // Its registration may be among those that wait.
    if (is_alive && !context_.session_requests.IsEmpty()) return;
    if (context_.GetTime() - contact_time <
        context_.node.GetTiming().ScaleLeaderTimeout(is_alive ? kRegistrationTimeout
                                                              : kUnconfirmedTimeout))
      return;
    detail = is_alive ? "it does not reach the leader" : "neither it nor its peers answer";
  }
  if (verdict == Verdict::kSilent) {
    MarkCovered("metadata.silent_failure");
    silence_times_[address] = context_.GetTime();
  }
  unregistered_times_.erase(address);
  answer_times_.erase(address);
  sessions_.Close(address);
  const std::vector<StoreId> stores = sessions_.ListStores(address);
  // Gateways may still reach a silent server that none of them has reported.
  const bool is_down =
      verdict == Verdict::kRefused || (is_proven && probe.report_time != Time::min());
  monitor_.Exclude(stores, is_down ? ExclusionReason::kDown : ExclusionReason::kIsolated, detail);
  // An exit explains why it was late. Silence does not, because a congested link causes both.
  if (verdict != Verdict::kSilent) monitor_.EndExclusion(stores, ExclusionReason::kSlow);
}

}  // namespace petal
