#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/leader_link.h"
#include "protocol/routing/proxy_search.h"
#include "protocol/routing/signed_call.h"
#include "protocol/segment_config.h"
#include "runtime/task.h"

namespace petal {

// A storage server's connections to other storage servers, opened on demand. Each takes the first
// route that answers: the direct one, a metadata server's relay, or a tunnel through a gateway.
class PeerRouter {
 public:
  // Whether clients' requests wait for a call. Other routes load metadata servers and gateways, so
  // a background call tries them only after the direct one has timed out.
  enum class Priority { kBackground, kUrgent };

  // `leader` is not used before the first call.
  PeerRouter(Node& node, const LeaderLink& leader, std::function<ChannelList()> list_gateways)
      : node_(node), leader_(leader), list_gateways_(std::move(list_gateways)) {}

  void SetViewKey(const std::string& view_key) { signer_.SetKey(view_key); }

  // Fails with Unavailable once no route carries a ping, so `timeout` only bounds the peer's own
  // queueing. `request` must be idempotent: it is repeated if its connection is replaced.
  Task<CallResult> Call(std::string address, pb::Request request, Duration timeout,
                        Priority priority = Priority::kBackground);

  // As Call, to the replica of `view` on `store`. If no route works and the leader is silent too,
  // the segment's owner forwards the request.
  Task<CallResult> CallReplica(const SegmentView& view, StoreId store, std::string address,
                               pb::Request request, Duration timeout, Priority priority);

  void CloseIdleConnections();

 private:
  struct Peer {
    std::shared_ptr<Channel> channel;
    // Of the running search. It has at least one.
    std::vector<std::function<void(bool)>> waiters;
    bool has_urgent_waiter = false;
    // Consecutive ones.
    uint32_t failed_search_count = 0;
    // When the last search ended.
    Time search_time;
  };

  // Joins or starts the search for a route. It delivers whether Peer::channel works afterwards.
  Future<bool> Reconnect(const std::string& address, Priority priority);
  Task<> RunSearch(std::string address);
  Task<RouteResult> RaceRoutes(std::string address, const Peer& peer);
  Task<RouteResult> TestTunnel(std::string address);
  // Runs beside a call. It replaces or closes `channel` if the peer stops answering pings.
  Task<> ReconnectWhenSilent(std::string address, std::shared_ptr<Channel> channel,
                             Priority priority);
  Task<CallResult> CallOrForward(std::string owner, SignedCall call, Priority priority);
  bool IsLeaderSilent() const;
  // Returns the channel on which `gateway` was last heard, or null.
  std::shared_ptr<Channel> FindGatewayChannel(const std::string& gateway) const;

  Node& node_;
  const LeaderLink& leader_;
  std::function<ChannelList()> list_gateways_;
  ViewSigner signer_;
  // By address.
  std::map<std::string, Peer> peers_;
  // By address, the time until which CallReplica asks the owner without a search.
  std::map<std::string, Time> forwarding_end_times_;
  TaskScope tasks_;
};

}  // namespace petal
