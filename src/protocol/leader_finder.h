#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "protocol/announced_servers.h"
#include "protocol/routing/proxy_search.h"
#include "runtime/task.h"

namespace petal {

// Finds the leader of the metadata servers. It keeps a connection to each of them, so that a change
// of leader costs no TLS handshakes; the nodes of a large cluster would need seconds for those.
class LeaderFinder {
 public:
  using AnnouncementCallback = std::function<void(const std::string& leader_address)>;

  // `on_announcement` runs when a new leader announces itself on a kept connection.
  explicit LeaderFinder(Node& node, AnnouncementCallback on_announcement = nullptr)
      : node_(node),
        on_announcement_(std::move(on_announcement)),
        addresses_(node.cluster.metadata_addresses) {}

  // Asks all metadata servers at once, and returns a channel to the one that leads. A leader that
  // only the other metadata servers can reach is connected through one of them. Fails with
  // Unavailable if there is none now, and with Unauthenticated if they refuse this node.
  // The next call returns the same channel if it is still open and its server still leads.
  Task<StatusOr<std::shared_ptr<Channel>>> Connect();

  // `callback` runs during Connect, for each of LeaderHint.announced_servers.
  void SetServerCallback(std::function<void(const AnnouncedServer&)> callback) {
    on_server_ = std::move(callback);
  }

  // `callback` runs for each `watch_server` request on a kept connection.
  void SetWatchCallback(std::function<void(Channel&, const pb::Request&)> callback) {
    on_watch_request_ = std::move(callback);
  }
  // Returns the kept connections.
  ChannelList ListChannels() const;

  // Makes the running or the next call of Connect return `tunnel`.
  void OfferTunnel(RoutedChannel tunnel);
  // Whether the last channel that Connect returned is a tunnel.
  bool UsesTunnel() const { return route_.tunnel_proxy != nullptr; }
  // Opens a transport connection on the latest path of Connect whose first metadata server was at
  // `address`, or returns null. A peer's tunnel can outlast this node's use of a path, and the
  // tunnels inside it name the same address.
  std::unique_ptr<Stream> ConnectTransport(const std::string& address);

  // Returns the metadata servers that have answered their last direct request, or that may
  // have its handshake in their queue.
  std::vector<std::string> ListReachedAddresses() const;

  // Replaces the kept connections that have closed, or have been silent since the previous call.
  void RefreshConnections();

  // Makes RefreshConnections replace a silent direct connection to the leader after the shortest
  // timeout. After a partition, TCP may delay its next retransmission for seconds.
  void ResetSilenceTimeout();

  // Returns whether `channel` goes through a relay or a tunnel although the leader has answered
  // directly since the last call of RefreshConnections.
  bool IsNeedlessRelay(const Channel& channel) const;

  // Tells the other metadata servers, on the kept connections, that the leader does not answer.
  // Before the first leader has been found, that is the one which a follower has named.
  void ReportSilentLeader();

  // Scales `timeout` as Timing::ScaleLeaderTimeout does, and adds twice the longest recent round
  // trip to the leader. A new connection or route would only add to the work of a leader that is
  // slow.
  Duration AdaptTimeout(Duration timeout) const {
    return node_.GetTiming().ScaleLeaderTimeout(timeout) + GetExtraTimeout();
  }
  Duration GetExtraTimeout() const { return 2 * round_trip_; }
  // For each answered heartbeat.
  void RecordRoundTrip(Duration round_trip);

  // Remembers a metadata server that the configuration may not list.
  void AddAddress(const std::string& address);
  // Replaces all addresses by the present members, unless `members` is empty.
  void SetAddresses(const google::protobuf::RepeatedPtrField<std::string>& members);

  // The address of the leader that Connect last found.
  const std::string& GetLeaderAddress() const { return route_.address; }
  const Route& GetRoute() const { return route_; }

 private:
  struct Search;
  struct Connection {
    std::shared_ptr<Channel> channel;
    // Of the oldest request that may be unanswered.
    Time request_time;
    Duration silence_timeout = Duration::zero();
    // The previous connection timed out in its handshake, as on a path that drops large packets.
    bool has_stalled = false;

    bool HasAnswered() const {
      return channel->IsOpen() && channel->IsEstablished() &&
             channel->GetLastReceiveTime() > request_time;
    }
  };

  // Returns the kept connection, or a new one if that has closed or stayed silent.
  std::shared_ptr<Channel> GetChannel(const std::string& address, const std::string& relay_address);
  // Only these roles rely on the leader for the list.
  bool AsksForRevocations() const {
    return node_.role == pb::ROLE_STORAGE || node_.role == pb::ROLE_GATEWAY;
  }
  pb::Request BuildQuestion() const;
  void AskServer(const std::shared_ptr<Search>& round, const std::string& address,
                 const std::string& relay_address);
  void SetRoute(Route route);
  void HandleAnnouncement(Channel& channel, const std::string& address);
  // Does nothing unless a call of Connect is waiting for a leader.
  void EndSearch(Channel& leader, const std::string& address);

  Node& node_;
  AnnouncementCallback on_announcement_;
  std::function<void(const AnnouncedServer&)> on_server_;
  std::function<void(Channel&, const pb::Request&)> on_watch_request_;
  std::weak_ptr<Search> search_;
  std::vector<std::string> addresses_;
  Route route_;
  // The last leader that a follower has named.
  std::string hinted_address_;
  // Route::tunnel_proxy of the present and earlier routes, by their first metadata server.
  std::map<std::string, std::shared_ptr<Channel>> tunnel_proxies_;
  std::shared_ptr<Channel> offered_tunnel_;
  Route offered_route_;
  // By address and relay address.
  std::map<std::pair<std::string, std::string>, Connection> connections_;
  // Grows while no server answers in time, so that a slow network or leader is still found.
  Duration timeout_ = node_.GetTiming().ScaleLeaderTimeout(100ms);
  // The longest recent one. It shrinks with each faster answer.
  Duration round_trip_{};
};

}  // namespace petal
