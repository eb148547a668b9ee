#pragma once

#include <functional>
#include <memory>
#include <string>

#include "protocol/announcement_forwarder.h"
#include "protocol/identifiers.h"
#include "protocol/leader_finder.h"
#include "runtime/task.h"

namespace petal {

// Keeps a storage server or gateway registered with the leader, through leader changes. A node that
// reaches no metadata server holds its session in a tunnel through one of its peers.
class LeaderLink {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    // Registers on a new connection. The link then subscribes to map updates.
    virtual Task<Status> Register(Channel& channel) = 0;
    virtual pb::Request BuildHeartbeat() = 0;
    virtual void HandleHeartbeatResponse(const pb::Response& /*response*/) {}
    virtual void ApplyUpdate(const pb::MapUpdate& update) = 0;
    virtual void HandleLeaderRequest(Channel& channel, const pb::Request& request) = 0;
    virtual void HandleAnnouncedServer(const AnnouncedServer& /*server*/) {}
    // Unlike in HandleAnnouncedServer, a gateway may have supplied the address.
    virtual void HandleForwardedServer(const AnnouncedServer& /*server*/) {}
    // Returns the channels on which the peer serves AnswerPathQuery and ConnectForPeer.
    virtual ChannelList ListTunnelProxies() { return {}; }
    // Returns the channels to storage servers and gateways for the AnnouncementForwarder.
    virtual ChannelList ListAnnouncementPeers() { return ListTunnelProxies(); }
  };

  // A heartbeat follows this many views at once; the leader paces bulk changes by that.
  static constexpr int kConfirmedViewCount = 64;

  LeaderLink(Node& node, Delegate& delegate);

  void Start();

  // Returns null unless the node is registered and subscribed.
  std::shared_ptr<Channel> GetChannel() const { return is_subscribed_ ? channel_ : nullptr; }

  // How long the present session has lasted; zero without one.
  Duration GetSessionAge() const {
    return is_subscribed_ ? node_.loop.GetTime() - subscribe_time_ : Duration::zero();
  }

  // For a registration or a subscription, which may wait behind those of all other nodes. The link
  // notices a silent leader sooner.
  static constexpr Duration kRegistrationTimeout = 1min;

  // How long a call that commits a command may take.
  Duration GetCallTimeout() const { return node_.GetTiming().ScaleLeaderTimeout(5s); }

  // The epoch of the last update applied; 0 before the first.
  Epoch GetEpoch() const { return epoch_; }

  // The part of an update that concerns every node: its epoch, the feature level, the metadata
  // servers and the revocations. A successor process applies the saved one before Start.
  void SaveClusterState(pb::MapUpdate& update) const;
  void ApplyClusterState(const pb::MapUpdate& update);

  // Whether this process has been refused as a duplicate of another since its last session.
  bool WasRefused() const { return was_refused_; }

  // Sends the next heartbeat now instead of after the interval.
  void RequestHeartbeat();

  // Sends a request that the leader answers at once, and looks for a new leader if it does not.
  void SendUrgent(const pb::Request& request);
  // Replaces SendUrgent before the first session, and during any registration, while requests wait.
  // Tells the followers if their leader does not answer.
  void ReportUnreachedLeader();

  // Ends the present session, because what the node registers has changed.
  void RegisterAgain();

  // Connects to the leader at `address`, unless it already is.
  void FollowLeader(const std::string& address);

  // Whether the present session, or else the last one, is in a tunnel.
  bool UsesTunnel() const { return finder_.UsesTunnel(); }
  // Confirms this node's path to the leader when the next heartbeat is answered.
  void AnswerPathQuery(const pb::FindPath& query, Responder responder);
  // Returns the connection for a peer's tunnel on that path; null if `address` is not on it.
  std::unique_ptr<Stream> ConnectForPeer(const std::string& address) {
    return is_subscribed_ ? finder_.ConnectTransport(address) : nullptr;
  }

  AnnouncementForwarder& GetAnnouncementForwarder() { return forwarder_; }

 private:
  // Whether the node is subscribed, and no answer of the leader is overdue.
  bool HasRecentContact() const;
  ChannelList ListAnnouncementChannels();
  Task<> MaintainSession();
  Task<Status> RunSession();
  Task<> RefreshConnections();
  // When the leader was last heard, on this or an earlier channel.
  Time GetContactTime() const { return channel_ ? channel_->GetLastReceiveTime() : contact_time_; }
  Task<> WatchPath();
  // Whether the leader has been silent for longer than a heartbeat takes.
  bool IsAnswerOverdue() const;
  // Ends a session in a relay or a tunnel if it is silent while the leader answers directly.
  Task<> WatchIndirectSession();
  // Moves the session into a tunnel, unless the leader is heard on the present path first.
  Task<> SwitchToTunnel();
  // Fails if the leader is heard after `contact_time` on the present path.
  Task<RouteResult> TestTunnel(Time contact_time);
  // Returns after `timeout`, or earlier if there is something to do.
  Task<> WaitForWork(Duration timeout);
  void HandleRequest(Channel& channel, const pb::Request& request);

  Node& node_;
  Delegate& delegate_;
  LeaderFinder finder_;
  AnnouncementForwarder forwarder_;
  std::shared_ptr<Channel> channel_;
  bool is_subscribed_ = false;
  bool was_refused_ = false;
  Time subscribe_time_;
  Time contact_time_ = node_.loop.GetTime() - node_.GetTiming().heartbeat_interval;
  std::vector<Responder> path_queries_;
  Epoch epoch_ = 0;
  bool has_work_ = false;
  int unconfirmed_view_count_ = 0;
  std::function<void(bool)> wake_;
  Duration urgent_timeout_;
  Timer silence_timer_{node_.loop};
  TaskScope tasks_;
};

}  // namespace petal
