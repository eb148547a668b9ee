#include "client/routing/path_finder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "base/coverage.h"
#include "protocol/peer_probe.h"

namespace petal {
namespace {

// A server is unreachable after this many consecutive rounds in which only other servers answered.
constexpr int kUnreachableRoundCount = 3;
constexpr Duration kDirectRetryInterval = 5s;
// A relay replaces a slow direct path after this many consecutive tests. One may lose a packet.
constexpr int kBandwidthTestCount = 2;
constexpr size_t kBandwidthTestBytes = Channel::kMaxClientRequestSize - kKiB;

bool IsUsable(const std::shared_ptr<Channel>& channel) {
  return channel && channel->IsOpen() && channel->IsEstablished();
}

}  // namespace

void PathFinder::StartSearch(ServerLink& link) {
  if (searched_links_.insert(&link).second) tasks_.Spawn(Search(link));
}

Task<> PathFinder::Search(ServerLink& link) {
  MarkCovered("client.path_search");
  EventLoop& loop = node_.loop;
  const std::string& address = link.GetAddress();
  const Time start_time = loop.GetTime();
  Time round_time = start_time;
  ProbeConnection direct;
  const pb::Request test = MakePing(kPathTestBytes);
  // The channel of `direct`, once it has answered `test`.
  const auto tested = std::make_shared<std::weak_ptr<Channel>>();
  std::optional<TaskScope> comparison;
  for (int failed_round_count = 0; link.GetAnswerTime() < start_time;) {
    if (link.CheckTransferProgress()) {
      MarkCovered("client.slow_transfer");
      failed_round_count = 0;
      if (!comparison) comparison.emplace().Spawn(SwitchToFasterRelay(link, start_time));
      delegate_.ReportSuspect({.address = address});
      co_await Sleep(loop, node_.GetTiming().probe_timeout);
      continue;
    }
    const bool is_unreachable = failed_round_count >= kUnreachableRoundCount;
    // The leader bypasses an unreachable server for as long as the reports continue.
    if (delegate_.GetUsage(address) < (is_unreachable ? Usage::kOffline : Usage::kInWriteSet)) {
      MarkCovered("client.abandon_link");
      link.MarkAbandoned();
      break;
    }
    delegate_.ReportSuspect({.address = address, .is_persistent = is_unreachable});
    link.SendPing();

    const Time previous_round_time = std::exchange(round_time, loop.GetTime());
    const std::vector<ServerLink*> relays = co_await FindRelays(link, previous_round_time);
    failed_round_count = relays.empty() ? 0 : failed_round_count + 1;
    const std::string relay_address = co_await AskRelays(relays, address);
    if (link.GetAnswerTime() >= start_time) break;

    // After a long partition, a new connection works at once where TCP would still be backing off.
    const bool is_overdue = link.GetChannel() && !link.GetChannel()->IsHandshaking() &&
                            round_time - start_time > kConnectTimeout;
    if (!relay_address.empty() || is_overdue || link.IsRelayed()) {
      direct.Renew(node_, address);
      const auto on_done =
          [tested, channel = std::weak_ptr(direct.GetChannel())](const CallResult& result) {
            if (result.ok()) *tested = channel;
          };
      direct.GetChannel()->Call(test, kConnectTimeout, on_done);
    }
    std::shared_ptr<Channel> relayed;
    if (relay_address.empty()) {
      co_await Sleep(loop, std::min((loop.GetTime() - start_time) / 4, kConnectTimeout / 2));
    } else {
      relayed = Channel::Connect(node_, pb::ROLE_STORAGE, address, relay_address);
      const CallResult result = co_await relayed->Call(test, kConnectTimeout);
      if (!result.ok()) relayed.reset();
    }
    const bool is_direct = IsUsable(tested->lock());
    if (link.GetAnswerTime() >= start_time || !(is_direct || IsUsable(relayed)) ||
        link.CheckTransferProgress())
      continue;
    MarkCovered("client.replace_connection");
    link.ReplaceChannel(is_direct ? direct.GetChannel() : relayed, !is_direct);
    if (is_direct) break;
    spdlog::warn("storage server {} answers only through {}", address, relay_address);
    tasks_.Spawn(RestoreDirectPath(link));
    break;
  }
  searched_links_.erase(&link);
}

Task<> PathFinder::SwitchToFasterRelay(ServerLink& link, Time start_time) {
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

    MarkCovered("client.replace_connection");
    link.ReplaceChannel(relayed, /*is_relayed=*/true);
    spdlog::warn("storage server {} answers much faster through {}", address, relay_address);
    tasks_.Spawn(RestoreDirectPath(link));
  }
}

Task<std::vector<ServerLink*>> PathFinder::FindLiveLinks(std::vector<ServerLink*> candidates,
                                                         Time time) {
  for (ServerLink* candidate : candidates) {
    if (!candidate->IsRelayed() && !candidate->IsAbandoned()) candidate->SendPing();
  }
  co_await Sleep(node_.loop, node_.GetTiming().suspicion_timeout);
  std::erase_if(candidates, [&](const ServerLink* candidate) {
    return candidate->IsRelayed() || candidate->GetAnswerTime() < time;
  });
  co_return candidates;
}

Task<std::vector<ServerLink*>> PathFinder::FindRelays(ServerLink& link, Time time) {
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

Future<std::string> PathFinder::AskRelays(std::vector<ServerLink*> relays,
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

Task<> PathFinder::RestoreDirectPath(ServerLink& link) {
  const uint64_t relayed_connection = link.GetConnectionNumber();
  ProbeConnection direct;
  while (true) {
    co_await Sleep(node_.loop, kDirectRetryInterval);
    if (link.GetConnectionNumber() != relayed_connection) co_return;
    direct.Renew(node_, link.GetAddress());
    const pb::Request test = MakePing(kPathTestBytes);
    const CallResult result = co_await direct.GetChannel()->Call(test, kConnectTimeout);
    if (result.ok() && IsUsable(direct.GetChannel()) &&
        link.GetConnectionNumber() == relayed_connection) {
      MarkCovered("client.direct_path_restored");
      co_return link.ReplaceChannel(direct.GetChannel(), /*is_relayed=*/false);
    }
  }
}

}  // namespace petal
