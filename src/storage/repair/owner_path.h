#pragma once

#include <functional>
#include <map>
#include <string>

#include "protocol/channel.h"
#include "protocol/segment_config.h"
#include "protocol/view_signer.h"
#include "storage/peer_pool.h"

namespace petal {

// Lets a server that only gateways reach copy a segment's records through the segment's owner. The
// request and the response are signed, so the gateway can change neither.
class OwnerPath {
 public:
  // `is_isolated` returns whether the leader is silent, so that no metadata server may relay.
  OwnerPath(Node& node, PeerPool& peers, std::function<bool()> is_isolated)
      : node_(node), peers_(peers), is_isolated_(std::move(is_isolated)) {}

  void AddGateway(Channel& channel);
  void SetKey(const std::string& view_key) { signer_.SetKey(view_key); }

  // As PeerPool::Call, to the replica of `view` on `store`. If the peer is silent and this server
  // is isolated, it repeats the call through the owner.
  Task<CallResult> CallReplica(const SegmentView& view, StoreId store, std::string address,
                               pb::Request request, Duration timeout);

 private:
  Task<CallResult> CallOnEitherPath(std::string owner, std::string address,
                                    pb::RelayedRequest relayed, Duration timeout);
  std::shared_ptr<Channel> FindChannel(const std::string& gateway) const;

  Node& node_;
  PeerPool& peers_;
  std::function<bool()> is_isolated_;
  ViewSigner signer_;
  std::map<std::string, std::vector<std::weak_ptr<Channel>>> gateway_channels_;
  // By address, the time until which calls skip the direct attempt.
  std::map<std::string, Time> relay_end_times_;
};

}  // namespace petal
