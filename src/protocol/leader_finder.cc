#include "protocol/leader_finder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kMinTimeout = 100ms;
constexpr Duration kMaxTimeout = 2s;
// A claim of leadership that misses its round ends a later one.
constexpr Duration kLateAnswerTimeout = 10s;
// A silent connection is replaced after a time that doubles from the first to the second of these,
// with a random extra so that the connections in a server's queue do not all expire together.
constexpr Duration kMinSilenceTimeout = 500ms;
constexpr Duration kMaxSilenceTimeout = 3s;
constexpr size_t kMaxAddressCount = 16;

}  // namespace

// One round of questions. It ends with the first claim of leadership or the last answer.
struct LeaderFinder::Search {
  explicit Search(EventLoop& loop) : done(loop), has_majority_answered(loop) {}

  Future<bool> done;
  // Set once no question is pending, or a majority has answered.
  Future<bool> has_majority_answered;
  size_t majority_count = 0;
  size_t pending_count = 0;
  size_t answer_count = 0;
  std::shared_ptr<Channel> leader;
  std::string leader_address;
  // A follower, and the leader that it names.
  std::string follower_address;
  std::string hinted_address;
  Status refusal;
  std::function<void(const AnnouncedServer&)> on_server;
};

void LeaderFinder::AddAddress(const std::string& address) {
  const bool is_known = std::count(addresses_.begin(), addresses_.end(), address) != 0;
  if (!is_known && addresses_.size() < kMaxAddressCount) addresses_.push_back(address);
}

void LeaderFinder::SetAddresses(const google::protobuf::RepeatedPtrField<std::string>& members) {
  if (members.empty() || std::ranges::is_permutation(members, addresses_)) return;
  addresses_.clear();
  for (const std::string& address : members) AddAddress(address);
}

void LeaderFinder::RecordRoundTrip(Duration round_trip) {
  round_trip_ = std::min(std::max(round_trip, round_trip_ * 2 / 3), kLateAnswerTimeout);
}

std::shared_ptr<Channel> LeaderFinder::GetChannel(const std::string& address,
                                                  const std::string& relay_address) {
  Connection& connection = connections_[{address, relay_address}];
  const Time now = node_.loop.GetTime();
  Duration silence_timeout = node_.GetTiming().ScaleLeaderTimeout(kMinSilenceTimeout);
  if (connection.channel && connection.channel->IsOpen()) {
    if (connection.channel->GetLastReceiveTime() > connection.request_time) {
      connection.request_time = now;
    }
    if (now - connection.request_time < connection.silence_timeout + GetExtraTimeout())
      return connection.channel;
    silence_timeout = std::min(node_.GetTiming().ScaleLeaderTimeout(kMaxSilenceTimeout),
                               2 * connection.silence_timeout);
  }
  const Duration jitter(node_.loop.GetRandom() % silence_timeout.count());
  const bool has_stalled = connection.channel && connection.channel->IsHandshaking();
  connection = {Channel::Connect(node_, pb::ROLE_METADATA, address, relay_address), now,
                silence_timeout + jitter, has_stalled};
  const auto on_request = [this, address](Channel& channel, const pb::Request& request) {
    if (request.has_announce_leader()) HandleAnnouncement(channel, address);
    if (request.has_watch_server() && on_watch_request_) on_watch_request_(channel, request);
  };
  if (on_announcement_) connection.channel->SetHandlers({.on_request = on_request});
  return connection.channel;
}

void LeaderFinder::HandleAnnouncement(Channel& channel, const std::string& address) {
  MarkCovered("leader_finder.announcement");
  // The search need not wait for the timeout of a silent former leader.
  EndSearch(channel, address);
  on_announcement_(address);
}

void LeaderFinder::EndSearch(Channel& leader, const std::string& address) {
  const std::shared_ptr<Search> search = search_.lock();
  if (!search || search->leader) return;
  search->leader = leader.shared_from_this();
  search->leader_address = address;
  search->done.GetSetter()(true);
}

pb::Request LeaderFinder::BuildQuestion() const {
  pb::Request request;
  pb::FindLeader& question = *request.mutable_find_leader();
  if (AsksForRevocations()) {
    question.set_revocation_count(static_cast<uint32_t>(node_.revocations.GetSerials().size()));
  }
  return request;
}

void LeaderFinder::RefreshConnections() {
  for (const std::string& address : addresses_) {
    GetChannel(address, "")
        ->Call(BuildQuestion(), timeout_, [&node = node_](const CallResult& result) {
          if (result.ok()) node.revocations.Add(result->leader_hint().revoked_serials());
        });
  }
}

void LeaderFinder::ResetSilenceTimeout() {
  const auto entry = connections_.find({GetLeaderAddress(), ""});
  if (entry != connections_.end())
    entry->second.silence_timeout = node_.GetTiming().ScaleLeaderTimeout(kMinSilenceTimeout);
}

ChannelList LeaderFinder::ListChannels() const {
  ChannelList channels;
  for (const auto& [path, connection] : connections_) channels.push_back(connection.channel);
  return channels;
}

void LeaderFinder::ReportSilentLeader() {
  pb::Request request;
  const std::string& address = GetLeaderAddress().empty() ? hinted_address_ : GetLeaderAddress();
  if (address.empty()) return;
  request.mutable_suspect()->set_address(address);
  for (const auto& [path, connection] : connections_) {
    if (path.first != address) connection.channel->Notify(request);
  }
}

bool LeaderFinder::IsNeedlessRelay(const Channel& channel) const {
  const auto entry = connections_.find({GetLeaderAddress(), ""});
  return entry != connections_.end() && entry->second.channel.get() != &channel &&
         entry->second.HasAnswered();
}

void LeaderFinder::OfferTunnel(RoutedChannel tunnel) {
  offered_tunnel_ = std::move(tunnel.channel);
  offered_route_ = std::move(tunnel.route);
  if (const std::shared_ptr<Search> search = search_.lock()) search->done.GetSetter()(true);
}

void LeaderFinder::SetRoute(Route route) {
  route_ = std::move(route);
  std::erase_if(tunnel_proxies_, [this](const auto& entry) {
    return std::ranges::count(addresses_, entry.first) == 0;
  });
  tunnel_proxies_[route_.relay_address.empty() ? route_.address : route_.relay_address] =
      route_.tunnel_proxy;
}

std::unique_ptr<Stream> LeaderFinder::ConnectTransport(const std::string& address) {
  const auto entry = tunnel_proxies_.find(address);
  if (entry == tunnel_proxies_.end()) return nullptr;
  return entry->second ? entry->second->OpenTunnel(address)
                       : node_.network.ConnectTransport(address);
}

std::vector<std::string> LeaderFinder::ListReachedAddresses() const {
  std::vector<std::string> addresses;
  for (const auto& [path, connection] : connections_) {
    const bool is_queued = connection.channel->IsHandshaking() && !connection.has_stalled;
    if (path.second.empty() && (connection.HasAnswered() || is_queued))
      addresses.push_back(path.first);
  }
  return addresses;
}

void LeaderFinder::AskServer(const std::shared_ptr<Search>& round, const std::string& address,
                             const std::string& relay_address) {
  Channel* channel = GetChannel(address, relay_address).get();
  ++round->pending_count;
  channel->Call(
      BuildQuestion(), kLateAnswerTimeout,
      [this, weak_search = std::weak_ptr(round), channel, address,
       send_time = node_.loop.GetTime()](const CallResult& result) {
        if (result.ok()) node_.revocations.Add(result->leader_hint().revoked_serials());
        const std::shared_ptr<Search> search = weak_search.lock();
        const std::shared_ptr<Search> latest = result.ok() ? search_.lock() : nullptr;
        if (latest && !latest->leader && result->leader_hint().is_leader() && channel->IsOpen()) {
          RecordRoundTrip(node_.loop.GetTime() - send_time);
          if (latest != search) EndSearch(*channel, address);
        }
        if (!search) return;
        if (result.ok()) {
          ++search->answer_count;
          const pb::LeaderHint& hint = result->leader_hint();
          if (search->on_server) std::ranges::for_each(hint.announced_servers(), search->on_server);
          if (hint.is_leader() && !search->leader) {
            search->leader = channel->shared_from_this();
            search->leader_address = address;
          } else if (!hint.leader_address().empty()) {
            search->follower_address = address;
            search->hinted_address = hinted_address_ = hint.leader_address();
          }
        } else if (absl::IsUnauthenticated(channel->GetCloseReason())) {
          search->refusal = absl::UnauthenticatedError(fmt::format(
              "cannot use metadata server {}: {}", address, GetMessage(channel->GetCloseReason())));
        }
        if (--search->pending_count == 0 || search->leader) search->done.GetSetter()(true);
        if (search->pending_count == 0 || search->answer_count >= search->majority_count) {
          search->has_majority_answered.GetSetter()(true);
        }
      });
}

Task<StatusOr<std::shared_ptr<Channel>>> LeaderFinder::Connect() {
  const auto search = std::make_shared<Search>(node_.loop);
  search_ = search;
  search->on_server = on_server_;
  search->majority_count = addresses_.size() / 2 + 1;
  for (const std::string& address : addresses_) AskServer(search, address, "");
  search->done.SetAfter(timeout_, false);
  if (!offered_tunnel_) co_await search->done;
  // Another member may know that the credential of the one that claims to lead is revoked.
  if (search->leader && AsksForRevocations()) {
    Future<bool>& has_majority_answered = search->has_majority_answered;
    has_majority_answered.SetAfter(kMinTimeout, false);
    co_await has_majority_answered;
    if (!search->leader->IsOpen()) search->leader.reset();
  }
  if (!search->leader && !offered_tunnel_ && !search->hinted_address.empty()) {
    AddAddress(search->hinted_address);
    const auto relayed = std::make_shared<Search>(node_.loop);
    search_ = relayed;
    AskServer(relayed, search->hinted_address, "");
    // A leader that is merely busy would be slowed further by the handshakes of relays.
    if (!GetChannel(search->hinted_address, "")->IsEstablished()) {
      AskServer(relayed, search->hinted_address, search->follower_address);
    }
    relayed->done.SetAfter(timeout_, false);
    co_await relayed->done;
    if (relayed->leader) MarkCovered("leader_finder.second_round");
    search->leader = relayed->leader;
    search->leader_address = relayed->leader_address;
  }
  if (std::shared_ptr<Channel> tunnel = std::move(offered_tunnel_); tunnel && !search->leader) {
    SetRoute(std::exchange(offered_route_, {}));
    co_return tunnel;
  }
  if (search->leader) {
    timeout_ = std::max(node_.GetTiming().ScaleLeaderTimeout(kMinTimeout), timeout_ / 2);
    Route route{search->leader_address};
    for (const auto& [path, connection] : connections_) {
      if (connection.channel == search->leader) route.relay_address = path.second;
    }
    SetRoute(std::move(route));
    std::erase_if(connections_, [](const auto& entry) { return !entry.first.second.empty(); });
    co_return search->leader;
  }
  if (search->pending_count != 0)
    timeout_ = std::min(node_.GetTiming().ScaleLeaderTimeout(kMaxTimeout), timeout_ * 5 / 4);
  if (search->answer_count == 0 && !search->refusal.ok()) co_return search->refusal;
  const char* remedy = 2 * static_cast<size_t>(search->answer_count) > addresses_.size()
                           ? "see their logs; a new cluster forms only once all of them run at "
                             "exactly these addresses"
                           : "start a majority of them";
  co_return absl::UnavailableError(
      fmt::format("no quorum: {} of {} metadata servers answer and none leads; {} ({})",
                  search->answer_count, addresses_.size(), remedy, fmt::join(addresses_, ", ")));
}

}  // namespace petal
