#include "protocol/leader_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "base/coverage.h"
#include "protocol/routing/route_race.h"

namespace petal {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 400ms;
constexpr Duration kHeartbeatTimeout = 2s;
// A successor announces itself, so this only has to detect a broken path to the leader.
constexpr Duration kMinUrgentTimeout = 500ms;
// The connections to the other metadata servers are checked after one to two times this long.
constexpr Duration kRefreshInterval = 10s;
// The leader's answer may be this late before the node looks for a tunnel.
constexpr Duration kPathTimeout = 100ms;
// Between the starts of two attempts to open a tunnel.
constexpr Duration kTunnelAttemptDelay = 350ms;

}  // namespace

LeaderLink::LeaderLink(Node& node, Delegate& delegate)
    : node_(node),
      delegate_(delegate),
      finder_(node, [this](const std::string& address) { FollowLeader(address); }),
      forwarder_(
          node.loop,
          {.list_channels = [this] { return ListAnnouncementChannels(); },
           .get_leader_name =
               [this] { return HasRecentContact() ? channel_->GetPeer().name() : std::string(); },
           .on_server = std::bind_front(&Delegate::HandleForwardedServer, &delegate)}),
      urgent_timeout_(node.GetTiming().ScaleLeaderTimeout(kMinUrgentTimeout)) {}

void LeaderLink::Start() {
  finder_.SetServerCallback(std::bind_front(&Delegate::HandleAnnouncedServer, &delegate_));
  finder_.SetWatchCallback(std::bind_front(&AnnouncementForwarder::HandleRequest, &forwarder_));
  tasks_.Spawn(MaintainSession());
  tasks_.Spawn(RefreshConnections());
  tasks_.Spawn(WatchPath());
}

bool LeaderLink::HasRecentContact() const {
  const Timing& timing = node_.GetTiming();
  return is_subscribed_ && node_.loop.GetTime() - GetContactTime() <
                               timing.heartbeat_interval + timing.ScaleLeaderTimeout(kPathTimeout);
}

ChannelList LeaderLink::ListAnnouncementChannels() {
  ChannelList channels = finder_.ListChannels();
  if (finder_.UsesTunnel()) channels.push_back(channel_);
  std::ranges::copy(delegate_.ListAnnouncementPeers(), std::back_inserter(channels));
  return channels;
}

bool LeaderLink::IsAnswerOverdue() const {
  return node_.loop.GetTime() - GetContactTime() >=
         node_.GetTiming().heartbeat_interval + finder_.AdaptTimeout(kPathTimeout);
}

Task<> LeaderLink::WatchIndirectSession() {
  bool has_refreshed = false;
  while (true) {
    co_await Sleep(node_.loop, node_.GetTiming().ScaleLeaderTimeout(kPathTimeout));
    if (!IsAnswerOverdue()) {
      has_refreshed = false;
      continue;
    }
    if (has_refreshed && finder_.IsNeedlessRelay(*channel_)) break;
    if (!std::exchange(has_refreshed, true)) finder_.ResetSilenceTimeout();
    finder_.RefreshConnections();
  }
  MarkCovered("leader_link.leave_silent_path");
  channel_->Close(absl::UnavailableError("the leader answers only on the direct path"));
  RequestHeartbeat();
}

Task<> LeaderLink::WatchPath() {
  const Duration timeout = node_.GetTiming().ScaleLeaderTimeout(kPathTimeout);
  const pb::Request ping = MakePing();
  while (true) {
    co_await Sleep(node_.loop, timeout);
    const Time contact_time = GetContactTime();
    const bool has_lost_tunnel = !channel_ && finder_.UsesTunnel();
    if (!has_lost_tunnel && !IsAnswerOverdue()) continue;
    // A registration may wait in the leader's queue, but a ping does not.
    if (channel_ && !is_subscribed_) {
      const CallResult result = co_await channel_->Call(ping, finder_.AdaptTimeout(kPathTimeout));
      result.IgnoreError();
    }
    if (GetContactTime() == contact_time) co_await SwitchToTunnel();
  }
}

Task<RouteResult> LeaderLink::TestTunnel(Time contact_time) {
  const Timing& timing = node_.GetTiming();
  const Duration timeout = timing.ScaleLeaderTimeout(kTunnelTimeout);
  pb::FindPath query;
  if (!channel_) {
    for (const std::string& address : finder_.ListReachedAddresses())
      query.add_reached_addresses(address);
  }
  Future<std::optional<Route>> search =
      FindTunnelProxy(node_, delegate_.ListTunnelProxies(), query, timeout / 4);
  const std::optional<Route> route = co_await search;
  if (!route) co_return std::nullopt;
  // A leader that was only busy answers this node soon after the proxy.
  if (!finder_.UsesTunnel()) co_await Sleep(node_.loop, finder_.AdaptTimeout(kPathTimeout));
  if (GetContactTime() != contact_time) co_return std::nullopt;

  const auto tunnel = ConnectOnRoute(node_, pb::ROLE_METADATA, *route);
  pb::Request request;
  request.mutable_find_leader();
  const CallResult result = co_await tunnel->Call(request, timeout);
  if (!result.ok() || !result->leader_hint().is_leader()) co_return std::nullopt;
  co_return RoutedChannel{tunnel, *route};
}

Task<> LeaderLink::SwitchToTunnel() {
  const Time contact_time = GetContactTime();
  RouteRace race(node_.loop);
  RouteResult tunnel;
  do {
    race.StartAttempt(TestTunnel(contact_time));
    tunnel = co_await race.WaitForWinner(node_.GetTiming().ScaleLeaderTimeout(kTunnelAttemptDelay));
    if (GetContactTime() != contact_time) co_return;
  } while (!tunnel && race.GetPendingCount() != 0);
  if (!tunnel) co_return;
  MarkCovered("leader_link.tunnel");
  spdlog::warn("the leader at {} answers only through {}", tunnel->route.address,
               tunnel->route.tunnel_proxy->GetPeer().name());
  finder_.OfferTunnel(*std::move(tunnel));
  if (channel_) channel_->Close(absl::UnavailableError("the leader is silent"));
  RequestHeartbeat();
}

void LeaderLink::AnswerPathQuery(const pb::FindPath& query, Responder responder) {
  // Queries would accumulate while this node's own path is broken.
  if (!is_subscribed_ ||
      node_.loop.GetTime() - GetContactTime() > 2 * node_.GetTiming().heartbeat_interval ||
      std::ranges::count(query.reached_addresses(), finder_.GetLeaderAddress()) != 0) {
    return;
  }
  path_queries_.push_back(std::move(responder));
  // A heartbeat that is already outstanding serves as well, so a busy leader gets no further one.
  if (wake_) wake_(true);
}

Task<> LeaderLink::RefreshConnections() {
  while (true) {
    const Duration jitter(node_.loop.GetRandom() % kRefreshInterval.count());
    co_await Sleep(node_.loop, kRefreshInterval + jitter);
    if (!is_subscribed_) continue;
    finder_.RefreshConnections();
    co_await Sleep(node_.loop, kMinUrgentTimeout);
    // A relay may have answered first only because the leader was busy with handshakes.
    if (is_subscribed_ && finder_.IsNeedlessRelay(*channel_)) {
      MarkCovered("leader_link.leave_relay");
      RegisterAgain();
    }
  }
}

void LeaderLink::RequestHeartbeat() {
  has_work_ = true;
  if (wake_) wake_(true);
}

void LeaderLink::ReportUnreachedLeader() {
  if (silence_timer_.IsPending() || (!channel_ && !finder_.GetLeaderAddress().empty())) return;
  const Duration timeout = node_.GetTiming().election_timeout / 4;
  // A registration may wait in the leader's queue, but a ping does not.
  if (channel_) channel_->Call(MakePing(), timeout, [](const CallResult&) {});
  silence_timer_.Start(timeout, [this, send_time = node_.loop.GetTime()] {
    if (channel_ ? channel_->GetLastReceiveTime() <= send_time : finder_.GetLeaderAddress().empty())
      finder_.ReportSilentLeader();
  });
}

void LeaderLink::SendUrgent(const pb::Request& request) {
  if (!is_subscribed_) return;
  const Time send_time = node_.loop.GetTime();
  const auto on_done = [this, channel = channel_.get(), send_time](const CallResult& result) {
    if (result.ok()) urgent_timeout_ = node_.GetTiming().ScaleLeaderTimeout(kMinUrgentTimeout);
    const bool is_silent =
        absl::IsDeadlineExceeded(result.status()) && channel->GetLastReceiveTime() <= send_time;
    if (!is_silent) return;
    // A leader that is merely slow must not be dropped again and again.
    urgent_timeout_ =
        std::min(node_.GetTiming().ScaleLeaderTimeout(kHeartbeatTimeout), urgent_timeout_ * 2);
    channel->Close(absl::UnavailableError("the leader is silent"));
    RequestHeartbeat();
  };
  channel_->Call(request, urgent_timeout_ + finder_.GetExtraTimeout(), on_done);
  // Requests wait for the leader, so the others should not wait for their whole election timeout.
  silence_timer_.StartIfIdle(node_.GetTiming().election_timeout / 4, [this, send_time] {
    if (is_subscribed_ && channel_->GetLastReceiveTime() <= send_time) finder_.ReportSilentLeader();
  });
}

void LeaderLink::RegisterAgain() {
  if (channel_) channel_->Close(absl::UnavailableError("the registration has changed"));
  RequestHeartbeat();
}

void LeaderLink::FollowLeader(const std::string& address) {
  finder_.AddAddress(address);
  if (channel_ && finder_.GetLeaderAddress() != address) {
    channel_->Close(absl::UnavailableError("another metadata server leads"));
  }
  RequestHeartbeat();
}

Task<> LeaderLink::WaitForWork(Duration timeout) {
  if (!has_work_) {
    Future<bool> woken(node_.loop);
    woken.SetAfter(timeout, false);
    wake_ = woken.GetSetter();
    co_await woken;
  }
  has_work_ = false;
}

Task<> LeaderLink::MaintainSession() {
  Duration delay = kMinRetryDelay;
  Status last_logged;
  while (true) {
    const Status status = co_await RunSession();
    if (is_subscribed_) {
      delay = kMinRetryDelay;
      last_logged = absl::OkStatus();
    }
    if (absl::IsAlreadyExists(status)) {
      was_refused_ = true;
      // A process that has been superseded drops its maps.
      epoch_ = 0;
    }
    is_subscribed_ = false;
    path_queries_.clear();
    contact_time_ = GetContactTime();
    if (channel_) std::exchange(channel_, nullptr)->Close();
    if (status != last_logged) spdlog::warn("not connected to a leader: {}", GetMessage(status));
    last_logged = status;
    has_work_ = false;
    const Duration jitter(node_.loop.GetRandom() % delay.count());
    co_await WaitForWork((delay + jitter) / 2);
    delay = std::min(kMaxRetryDelay, delay * 2);
  }
}

Task<Status> LeaderLink::RunSession() {
  PETAL_CO_ASSIGN_OR_RETURN(channel_, co_await finder_.Connect());
  channel_->SetHandlers(
      {.on_request = [this](Channel& channel,
                            const pb::Request& request) { HandleRequest(channel, request); },
       .on_closed = [this](Channel&, const Status&) { RequestHeartbeat(); }});
  TaskScope watcher;
  watcher.Spawn(CloseWhenSilent(node_.loop, channel_, finder_.AdaptTimeout(kHeartbeatTimeout)));
  PETAL_CO_RETURN_IF_ERROR(co_await delegate_.Register(*channel_));

  pb::Request subscribe;
  subscribe.mutable_subscribe()->set_known_epoch(epoch_);
  const CallResult subscribed = co_await channel_->Call(subscribe, kRegistrationTimeout);
  if (!subscribed.ok()) co_return subscribed.status();
  watcher.CancelAll();
  if (!finder_.GetRoute().IsDirect()) watcher.Spawn(WatchIndirectSession());
  is_subscribed_ = true;
  was_refused_ = false;
  subscribe_time_ = node_.loop.GetTime();
  spdlog::info("connected to the leader at {}", finder_.GetLeaderAddress());

  while (true) {
    has_work_ = false;
    const Time send_time = node_.loop.GetTime();
    const CallResult result = co_await channel_->Call(delegate_.BuildHeartbeat(),
                                                      finder_.AdaptTimeout(kHeartbeatTimeout));
    if (!result.ok()) co_return result.status();
    finder_.RecordRoundTrip(node_.loop.GetTime() - send_time);
    delegate_.HandleHeartbeatResponse(*result);
    for (Responder& query : std::exchange(path_queries_, {}))
      query.Send(MakePathResponse(finder_.GetRoute()));
    co_await WaitForWork(node_.GetTiming().heartbeat_interval);
  }
}

void LeaderLink::SaveClusterState(pb::MapUpdate& update) const {
  update.set_epoch(epoch_);
  update.set_feature_level(node_.feature_level);
  for (const std::string& address : node_.cluster.metadata_addresses)
    update.add_metadata_addresses(address);
  for (const uint64_t serial : node_.revocations.GetSerials()) update.add_revoked_serials(serial);
}

void LeaderLink::ApplyClusterState(const pb::MapUpdate& update) {
  epoch_ = update.epoch();
  node_.feature_level = update.feature_level();
  finder_.SetAddresses(update.metadata_addresses());
  const auto& members = update.metadata_addresses();
  if (!members.empty()) node_.cluster.metadata_addresses.assign(members.begin(), members.end());
  node_.revocations.Add(update.revoked_serials());
}

void LeaderLink::HandleRequest(Channel& channel, const pb::Request& request) {
  if (request.has_watch_server()) return forwarder_.HandleRequest(channel, request);
  if (!request.has_map_update()) return delegate_.HandleLeaderRequest(channel, request);
  // Registration has checked that the leader is not behind epoch_.
  ApplyClusterState(request.map_update());
  delegate_.ApplyUpdate(request.map_update());
  unconfirmed_view_count_ += request.map_update().segments_size();
  if (unconfirmed_view_count_ < kConfirmedViewCount) return;
  unconfirmed_view_count_ = 0;
  RequestHeartbeat();
}

}  // namespace petal
