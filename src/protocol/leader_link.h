#pragma once

#include <functional>
#include <memory>
#include <string>

#include "protocol/identifiers.h"
#include "protocol/leader_finder.h"
#include "runtime/task.h"

namespace petal {

// Keeps a storage server or gateway registered with the leader, through leader changes.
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

  // Whether this process has been refused as a duplicate of another since its last session.
  bool WasRefused() const { return was_refused_; }

  // Sends the next heartbeat now instead of after the interval.
  void RequestHeartbeat();

  // Sends a request that the leader answers at once, and looks for a new leader if it does not.
  void SendUrgent(const pb::Request& request);

  // Ends the present session, because what the node registers has changed.
  void RegisterAgain();

  // Connects to the leader at `address`, unless it already is.
  void FollowLeader(const std::string& address);

 private:
  Task<> MaintainSession();
  Task<Status> RunSession();
  Task<> RefreshConnections();
  // Returns after `timeout`, or earlier if there is something to do.
  Task<> WaitForWork(Duration timeout);
  void HandleRequest(Channel& channel, const pb::Request& request);

  Node& node_;
  Delegate& delegate_;
  LeaderFinder finder_;
  std::shared_ptr<Channel> channel_;
  bool is_subscribed_ = false;
  bool was_refused_ = false;
  Time subscribe_time_;
  Epoch epoch_ = 0;
  bool has_work_ = false;
  int unconfirmed_view_count_ = 0;
  std::function<void(bool)> wake_;
  Duration urgent_timeout_;
  Timer silence_timer_{node_.loop};
  TaskScope tasks_;
};

}  // namespace petal
