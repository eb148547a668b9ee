#include "client/routing/server_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "base/coverage.h"
#include "protocol/peer_probe.h"
#include "protocol/routing/peer_sample.h"
#include "protocol/routing/route_race.h"

namespace petal {
namespace {

// A server is unreachable after this many consecutive rounds in which only other servers answered.
constexpr int kUnreachableRoundCount = 2;
constexpr Duration kDirectRetryInterval = 5s;
// A relay replaces a slow direct path after this many consecutive tests. One may lose a packet.
constexpr int kBandwidthTestCount = 2;
constexpr size_t kBandwidthTestBytes = Channel::kMaxClientRequestSize - kKiB;

bool IsUsable(const std::shared_ptr<Channel>& channel) {
  return channel && channel->IsOpen() && channel->IsEstablished();
}

bool IsLive(const ServerLink& link, Time time) {
  return !link.IsRelayed() && link.GetAnswerTime() >= time;
}

// Returns nothing if a padded ping gets no answer within kConnectTimeout.
Task<std::optional<Duration>> MeasureRoundTrip(EventLoop& loop, std::shared_ptr<Channel> channel) {
  const Time start_time = loop.GetTime();
  const pb::Request test = MakePing(kPathTestBytes);
  const CallResult result = co_await channel->Call(test, kConnectTimeout);
  if (!result.ok()) co_return std::nullopt;
  co_return loop.GetTime() - start_time;
}

}  // namespace

struct ServerRouter::Search {
  Search(EventLoop& loop, ServerLink& target)
      : link(target), start_time(loop.GetTime()), race(loop) {}

  bool HasAnswer() const { return link.GetAnswerTime() >= start_time; }

  // The pause that follows a round without a result, which ends at `now`.
  Duration GetRoundDelay(Time now) const {
    // Requests wait for the rounds that lead to the first report of an unreachable server.
    if (failed_round_count != 0 && failed_round_count <= kUnreachableRoundCount) return {};
    return std::min((now - start_time) / 4, kConnectTimeout / 2);
  }

  ServerLink& link;
  const Time start_time;
  Time round_time = start_time;
  // Of the last round that had a token of the ProbeBudget.
  Time probe_time = start_time;
  // Consecutive rounds in which only other servers have answered.
  int failed_round_count = 0;
  ProbeConnection direct;
  RouteRace race;
};

void ServerRouter::StartSearch(ServerLink& link) {
  if (searched_links_.insert(&link).second) tasks_.Spawn(RunSearch(link));
}

Task<> ServerRouter::RunSearch(ServerLink& link) {
  MarkCovered("client.path_search");
  const std::string& address = link.GetAddress();
  Search search(node_.loop, link);
  std::optional<TaskScope> comparison;
  while (!search.HasAnswer()) {
    if (link.CheckTransferProgress()) {
      MarkCovered("client.slow_transfer");
      search.failed_round_count = 0;
      if (!comparison) comparison.emplace().Spawn(SwitchToFasterRelay(link, search.start_time));
      delegate_.ReportSuspect({.address = address});
      co_await Sleep(node_.loop, node_.GetTiming().probe_timeout);
      continue;
    }
    const bool is_unreachable = search.failed_round_count >= kUnreachableRoundCount;
    // The leader bypasses an unreachable server for as long as the reports continue.
    const Usage usage = delegate_.GetUsage(address);
    bool is_needed = usage == Usage::kInWriteSet;
    if (usage == Usage::kOffline && is_unreachable) {
      const bool is_down = co_await delegate_.IsDeclaredDown(address);
      if (search.HasAnswer()) break;
      is_needed = !is_down || delegate_.GetUsage(address) == Usage::kInWriteSet;
    }
    if (!is_needed) {
      MarkCovered("client.abandon_link");
      link.MarkAbandoned();
      break;
    }
    delegate_.ReportSuspect({.address = address, .is_persistent = is_unreachable});

    const bool may_probe = co_await WaitForProbeToken(search);
    if (!may_probe) continue;
    link.SendPing();
    RouteResult winner = co_await RunRound(search);
    if (!winner || search.HasAnswer() || link.CheckTransferProgress()) continue;
    if (!winner->route.IsDirect()) {
      spdlog::warn("storage server {} answers only through {}", address,
                   winner->route.relay_address);
    }
    UseRoute(link, *std::move(winner));
    break;
  }
  searched_links_.erase(&link);
}

Task<bool> ServerRouter::WaitForProbeToken(Search& search) {
  const Timing& timing = node_.GetTiming();
  const Time wait_time = node_.loop.GetTime();
  const Duration timeout =
      timing.suspicion_timeout + timing.probe_timeout + search.GetRoundDelay(wait_time);
  const bool has_token = co_await probe_budget_.TakeToken(search.probe_time, timeout);
  if (has_token && !search.HasAnswer()) {
    search.probe_time = node_.loop.GetTime();
    co_return true;
  }
  if (has_token) probe_budget_.ReturnToken();
  const Time previous_round_time = std::exchange(search.round_time, wait_time);
  const bool has_live_link = std::ranges::any_of(
      links_, [&](const auto& entry) { return IsLive(entry.second, previous_round_time); });
  search.failed_round_count = has_live_link ? search.failed_round_count + 1 : 0;
  co_return false;
}

Task<RouteResult> ServerRouter::RunRound(Search& search) {
  EventLoop& loop = node_.loop;
  ServerLink& link = search.link;
  const std::string& address = link.GetAddress();
  const Time previous_round_time = std::exchange(search.round_time, loop.GetTime());
  const std::vector<ServerLink*> relays = co_await FindRelays(link, previous_round_time);
  search.failed_round_count = relays.empty() ? 0 : search.failed_round_count + 1;
  const std::string relay_address = co_await AskRelays(relays, address);
  if (search.HasAnswer()) co_return std::nullopt;

  // After a long partition, a new connection works at once where TCP would still be backing off.
  const bool is_overdue = link.GetChannel() && !link.GetChannel()->IsHandshaking() &&
                          search.round_time - search.start_time > kConnectTimeout;
  if (!relay_address.empty() || is_overdue || link.IsRelayed()) {
    search.direct.Renew(node_, address);
    search.race.StartAttempt(
        TestChannel(search.direct.GetChannel(), {address}, kPathTestBytes, kConnectTimeout));
  }
  if (!relay_address.empty()) {
    // The delay lets a direct route win, although its handshake may be the slower one.
    RouteResult winner =
        co_await search.race.WaitForWinner(node_.GetTiming().suspicion_timeout / 2);
    if (winner || search.HasAnswer()) co_return winner;
    search.race.StartAttempt(TestServerRoute(node_, {address, relay_address}));
    co_return co_await search.race.WaitForWinner(kConnectTimeout);
  }
  if (const Duration delay = search.GetRoundDelay(loop.GetTime()); delay != Duration::zero())
    co_await Sleep(loop, delay);
  co_return co_await search.race.WaitForWinner(Duration::zero());
}

void ServerRouter::UseRoute(ServerLink& link, RoutedChannel winner) {
  MarkCovered("client.replace_connection");
  link.ReplaceChannel(std::move(winner.channel), /*is_relayed=*/!winner.route.IsDirect());
  probe_budget_.Refill();
  if (!winner.route.IsDirect()) tasks_.Spawn(RestoreDirectPath(link));
}

Task<> ServerRouter::SwitchToFasterRelay(ServerLink& link, Time start_time) {
  EventLoop& loop = node_.loop;
  const std::string& address = link.GetAddress();
  const pb::Request test = MakePing(kBandwidthTestBytes);
  for (int late_count = 0; !link.IsRelayed();) {
    if (late_count == 0) co_await Sleep(loop, (loop.GetTime() - start_time) / 2);
    const int previous_late_count = std::exchange(late_count, 0);
    const std::vector<ServerLink*> relays = co_await FindRelays(link, start_time);
    const std::string relay_address = co_await AskRelays(relays, address);
    if (relay_address.empty()) continue;

    const Time test_time = loop.GetTime();
    const auto relayed = Channel::Connect(node_, pb::ROLE_STORAGE, address, relay_address);
    const CallResult relayed_result = co_await relayed->Call(test, kConnectTimeout);
    if (!relayed_result.ok()) continue;
    const Duration timeout =
        std::max(kLateFactor * (loop.GetTime() - test_time), node_.GetTiming().suspicion_timeout);
    const auto direct = Channel::Connect(node_, pb::ROLE_STORAGE, address);
    const CallResult direct_result = co_await direct->Call(test, timeout);
    if (link.GetAnswerTime() >= start_time) co_return;
    if (direct_result.ok() || !IsUsable(relayed)) continue;
    late_count = previous_late_count + 1;
    if (late_count < kBandwidthTestCount) continue;

    spdlog::warn("storage server {} answers much faster through {}", address, relay_address);
    UseRoute(link, {relayed, {address, relay_address}});
  }
}

Task<std::vector<ServerLink*>> ServerRouter::FindLiveLinks(std::vector<ServerLink*> candidates,
                                                           Time time) {
  std::vector<ServerLink*> sample = candidates;
  std::erase_if(sample, [](ServerLink* link) { return link->IsRelayed() || link->IsAbandoned(); });
  if (sample.size() > kPeerSampleSize)
    sample = SelectPeerSample(node_.loop, std::move(sample), &ServerLink::GetAnswerTime);
  for (ServerLink* link : sample) link->SendPing();
  co_await Sleep(node_.loop, node_.GetTiming().suspicion_timeout);
  std::erase_if(candidates, [time](const ServerLink* link) { return !IsLive(*link, time); });
  co_return candidates;
}

Task<std::vector<ServerLink*>> ServerRouter::FindRelays(ServerLink& link, Time time) {
  std::vector<ServerLink*> neighbours;
  std::vector<ServerLink*> others;
  for (auto& [address, candidate] : links_) {
    if (link.GetNeighbours().contains(address)) {
      neighbours.push_back(&candidate);
    } else if (&candidate != &link && candidate.GetChannel()) {
      others.push_back(&candidate);
    }
  }
  std::vector<ServerLink*> relays = co_await FindLiveLinks(neighbours, time);
  if (relays.empty()) relays = co_await FindLiveLinks(others, time);
  co_return relays;
}

Future<std::string> ServerRouter::AskRelays(std::vector<ServerLink*> relays,
                                            const std::string& address) {
  const Duration timeout = node_.GetTiming().probe_timeout;
  Future<std::string> relay_address(node_.loop);
  relay_address.SetAfter(timeout, "");
  for (size_t index = 0; index < std::min(relays.size(), kPeerCount); ++index) {
    std::swap(relays[index], relays[index + node_.loop.GetRandom() % (relays.size() - index)]);
    Channel& channel = *relays[index]->GetChannel();
    channel.Call(MakeProbe(address, /*is_padded=*/true), timeout,
                 [set_address = relay_address.GetSetter(),
                  candidate = relays[index]->GetAddress()](const CallResult& result) {
                   if (result.ok() && result->is_reachable()) set_address(candidate);
                 });
  }
  return relay_address;
}

Task<> ServerRouter::RestoreDirectPath(ServerLink& link) {
  const uint64_t relayed_connection = link.GetConnectionNumber();
  ProbeConnection direct;
  while (true) {
    co_await Sleep(node_.loop, kDirectRetryInterval);
    if (link.GetConnectionNumber() != relayed_connection) co_return;
    direct.Renew(node_, link.GetAddress());
    // The first round trip includes the handshake.
    std::optional<Duration> direct_time =
        co_await MeasureRoundTrip(node_.loop, direct.GetChannel());
    if (!direct_time || link.GetConnectionNumber() != relayed_connection) continue;
    const std::optional<Duration> relayed_time =
        co_await MeasureRoundTrip(node_.loop, link.GetChannel());
    direct_time = co_await MeasureRoundTrip(node_.loop, direct.GetChannel());
    // On a slower direct route, requests would wait until another search had found the relay again.
    const Duration max_time =
        relayed_time.value_or(kConnectTimeout) + node_.GetTiming().suspicion_timeout;
    if (direct_time && *direct_time <= max_time && IsUsable(direct.GetChannel()) &&
        link.GetConnectionNumber() == relayed_connection) {
      MarkCovered("client.direct_path_restored");
      co_return link.ReplaceChannel(direct.GetChannel(), /*is_relayed=*/false);
    }
  }
}

}  // namespace petal
