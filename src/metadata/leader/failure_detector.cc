#include "metadata/leader/failure_detector.h"

#include <algorithm>

#include "base/coverage.h"

namespace petal {
namespace {

constexpr size_t kWitnessCount = 3;
// A new leader has no sessions, and each probe without one costs it a TLS handshake.
constexpr size_t kMaxProbesPerTick = 32;
constexpr size_t kMaxConnectingCount = 64;
constexpr Duration kAnswerMemory = 10s;
constexpr Duration kRepeatInterval = 10ms;
constexpr int kRepeatBurstCount = 32;
constexpr Duration kNextIterationDelay = 1ms;
// In units of probe_timeout, longer than any round.
constexpr int kMaxRoundTimeFactor = 10;
constexpr int kMaxRoundCount = 4;
constexpr int kMissedHeartbeatCount = 3;
constexpr Duration kUnconfirmedTimeout = 3s;
constexpr Duration kRegistrationTimeout = 15s;

}  // namespace

// The answers to one direct probe and its witnesses' probes.
struct FailureDetector::Round {
  explicit Round(EventLoop& loop) : verdict(loop) {}

  void Decide() {
    if (has_direct_probe_failed && is_confirmed) verdict.GetSetter()(Verdict::kSilent);
    if (has_direct_probe_failed && has_asked_witnesses && pending_witness_count == 0)
      verdict.GetSetter()(Verdict::kInconclusive);
  }

  void FailDirectProbe() {
    has_direct_probe_failed = true;
    Decide();
  }

  Future<Verdict> verdict;
  bool has_answered = false;
  bool has_direct_probe_failed = false;
  bool has_asked_witnesses = false;
  int pending_witness_count = 0;
  bool is_confirmed = false;
};

std::vector<StoreId> FailureDetector::ListStoresNotDown(const std::string& address) const {
  std::vector<StoreId> stores;
  const auto endpoint = sessions_.GetEndpoints().find(address);
  if (endpoint == sessions_.GetEndpoints().end()) return stores;
  std::copy_if(endpoint->second.begin(), endpoint->second.end(), std::back_inserter(stores),
               [&](StoreId store) { return !monitor_.IsDown(store); });
  return stores;
}

void FailureDetector::Suspect(const std::string& address) {
  if (connecting_count_ >= kMaxConnectingCount && sessions_.FindSession(address) == nullptr) return;
  if (IsSuspected(address) || ListStoresNotDown(address).empty()) return;
  probing_.insert(address);
  tasks_.Spawn(Probe(address));
}

bool FailureDetector::IsUnreachable(StoreId store) const {
  if (monitor_.IsDown(store)) return true;
  const Timing& timing = context_.node.GetTiming();
  const ServerSession* session = sessions_.FindSession(store);
  return session != nullptr &&
         context_.GetTime() - session->channel->GetLastReceiveTime() >
             kMissedHeartbeatCount * std::max(timing.heartbeat_interval,
                                              timing.ScaleLeaderTimeout(timing.heartbeat_interval));
}

bool FailureDetector::AdmitReport(const std::string& address) {
  const Time now = context_.GetTime();
  const auto answer = answer_times_.find(address);
  if (answer == answer_times_.end() || now - answer->second > kAnswerMemory ||
      IsSuspected(address)) {
    return true;
  }
  if (next_repeat_time_ > now + kRepeatBurstCount * kRepeatInterval) return false;
  next_repeat_time_ = std::max(next_repeat_time_, now) + kRepeatInterval;
  return true;
}

void FailureDetector::Tick() {
  const Duration timeout = kMissedHeartbeatCount * context_.node.GetTiming().heartbeat_interval;
  std::vector<std::string> addresses;
  for (const auto& [address, stores] : sessions_.GetEndpoints()) {
    const ServerSession* session = sessions_.FindSession(address);
    if (session != nullptr) unregistered_times_.erase(address);
    if (session == nullptr ||
        context_.GetTime() - session->channel->GetLastReceiveTime() > timeout) {
      if (!IsSuspected(address) && !ListStoresNotDown(address).empty())
        addresses.push_back(address);
    }
  }
  std::ranges::rotate(addresses, std::ranges::upper_bound(addresses, last_suspected_address_));
  addresses.resize(std::min(addresses.size(), kMaxProbesPerTick));
  for (const std::string& address : addresses) Suspect(address);
  if (!addresses.empty()) last_suspected_address_ = addresses.back();
}

std::vector<std::shared_ptr<Channel>> FailureDetector::ChooseWitnesses(const std::string& address) {
  std::vector<std::shared_ptr<Channel>> witnesses;
  const auto& sessions = sessions_.GetSessions();
  if (sessions.empty()) return witnesses;
  auto entry = sessions.lower_bound(next_witness_address_);
  for (const bool is_suspected : {false, true}) {
    for (size_t i = 0; i < sessions.size() && witnesses.size() < kWitnessCount; ++i, ++entry) {
      if (entry == sessions.end()) entry = sessions.begin();
      if (entry->first != address && IsSuspected(entry->first) == is_suspected) {
        witnesses.push_back(entry->second.channel);
      }
    }
  }
  next_witness_address_ = entry == sessions.end() ? "" : entry->first;
  return witnesses;
}

void FailureDetector::AskWitnesses(const std::shared_ptr<Round>& round,
                                   const std::string& address) {
  if (std::exchange(round->has_asked_witnesses, true)) return;
  const std::vector<std::shared_ptr<Channel>> witnesses = ChooseWitnesses(address);
  round->pending_witness_count = static_cast<int>(witnesses.size());
  pb::Request request;
  request.mutable_probe()->set_address(address);
  for (const std::shared_ptr<Channel>& witness : witnesses) {
    witness->Call(request, 2 * context_.node.GetTiming().probe_timeout,
                  [round](const CallResult& result) {
                    --round->pending_witness_count;
                    if (result.ok() && result->is_reachable())
                      round->verdict.GetSetter()(Verdict::kAlive);
                    if (result.ok()) round->is_confirmed = true;
                    round->Decide();
                  });
  }
}

Task<> FailureDetector::WatchRound(std::shared_ptr<Round> round, std::string address) {
  const auto get_timeout = [&] {
    return overload_.GetProbeTimeout(address, sessions_.GetEndpoints().size(), context_.GetTime());
  };
  // Each witness costs the server a TLS handshake, so for an overloaded one they are asked last.
  if (get_timeout() == context_.node.GetTiming().probe_timeout) AskWitnesses(round, address);
  // The probe is sent only at the end of this loop iteration, which may be long.
  co_await Sleep(context_.node.loop, kNextIterationDelay);
  const Time send_time = context_.GetTime() - kNextIterationDelay;
  while (context_.GetTime() < send_time + get_timeout()) {
    co_await Sleep(context_.node.loop, send_time + get_timeout() - context_.GetTime());
  }
  AskWitnesses(round, address);
  round->FailDirectProbe();
}

Task<FailureDetector::Verdict> FailureDetector::RunRound(std::string address,
                                                         bool may_use_session) {
  const auto round = std::make_shared<Round>(context_.node.loop);
  const ServerSession* session = sessions_.FindSession(address);
  const bool uses_session = session != nullptr && may_use_session;
  const auto channel =
      uses_session ? session->channel : Channel::Connect(context_.node, pb::ROLE_STORAGE, address);
  pb::Request request = MakePing();
  if (session == nullptr) request.set_announce_leader(context_.node.name);
  const Time start_time = context_.GetTime();
  TaskScope watcher;
  watcher.Spawn(WatchRound(round, address));
  // An answer counts until the verdict.
  channel->Call(request, kMaxRoundTimeFactor * context_.node.GetTiming().probe_timeout,
                [round, direct = channel.get()](const CallResult& result) {
                  const auto decide = round->verdict.GetSetter();
                  round->has_answered = result.ok();
                  if (result.ok()) decide(Verdict::kAlive);
                  if (absl::IsFailedPrecondition(direct->GetCloseReason()))
                    decide(Verdict::kRefused);
                  // A process that is exiting resets connections before it refuses them.
                  if (absl::IsAborted(direct->GetCloseReason())) decide(Verdict::kInconclusive);
                  round->FailDirectProbe();
                });
  const Verdict verdict = co_await round->verdict;
  // Without a session, the time is mostly that of the handshake.
  if (verdict == Verdict::kAlive && uses_session && round->has_answered) {
    overload_.RecordAnswer(address, context_.GetTime() - start_time, context_.GetTime());
  }
  co_return verdict;
}

Task<> FailureDetector::Probe(std::string address) {
  MarkCovered("metadata.probe");
  Verdict verdict = Verdict::kInconclusive;
  Epoch session_epoch = 0;
  const size_t connection_count = sessions_.FindSession(address) == nullptr ? 1 : 0;
  connecting_count_ += connection_count;
  for (int round = 0; round < kMaxRoundCount && verdict == Verdict::kInconclusive; ++round) {
    if (round > 1) co_await Sleep(context_.node.loop, round * 2ms);
    const ServerSession* session = sessions_.FindSession(address);
    session_epoch = session == nullptr ? 0 : session->epoch;
    verdict = co_await RunRound(address, /*may_use_session=*/round == 0);
  }
  connecting_count_ -= connection_count;
  probing_.erase(address);
  const bool is_proven = verdict == Verdict::kRefused || verdict == Verdict::kSilent;
  if (verdict == Verdict::kAlive) answer_times_[address] = context_.GetTime();
  const ServerSession* session = sessions_.FindSession(address);
  // The verdict is about an earlier process or connection.
  if (session != nullptr && session->epoch != session_epoch) co_return;

  std::string reason =
      verdict == Verdict::kRefused ? "its process has exited" : "it does not answer";
  if (!is_proven) {
    const Time contact_time =
        session != nullptr
            ? session->channel->GetLastReceiveTime()
            : unregistered_times_.try_emplace(address, context_.GetTime()).first->second;
    const bool is_alive = verdict == Verdict::kAlive;
    // Its registration may be among those that wait.
    if (is_alive && !context_.session_requests.IsEmpty()) co_return;
    if (context_.GetTime() - contact_time <
        context_.node.GetTiming().ScaleLeaderTimeout(is_alive ? kRegistrationTimeout
                                                              : kUnconfirmedTimeout))
      co_return;
    reason = is_alive ? "it does not reach the leader" : "neither it nor a witness answers";
  }
  if (verdict == Verdict::kSilent) MarkCovered("metadata.silent_failure");
  unregistered_times_.erase(address);
  answer_times_.erase(address);
  sessions_.Close(address);
  monitor_.MarkDown(ListStoresNotDown(address), reason, /*is_own_fault=*/is_proven);
}

}  // namespace petal
