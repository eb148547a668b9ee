#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/carrier_search.h"
#include "runtime/task.h"

namespace petal {

// A storage server's connections to other storage servers, opened on demand.
class PeerPool {
 public:
  // `is_isolated` returns true if this server is known to reach no metadata server directly.
  PeerPool(Node& node, std::function<ChannelList()> list_carriers,
           std::function<bool()> is_isolated)
      : node_(node),
        list_carriers_(std::move(list_carriers)),
        is_isolated_(std::move(is_isolated)) {}

  // Fails with Unavailable as soon as the peer stops answering pings, so `timeout` only bounds the
  // peer's own queueing. After each such failure the next call takes another path: a metadata
  // server's relay, a tunnel through a gateway, and the direct one again.
  Task<CallResult> Call(std::string address, pb::Request request, Duration timeout);

  void CloseIdleConnections();

 private:
  struct Peer {
    std::shared_ptr<Channel> channel;
    // The connections opened so far, and the tunnels that were skipped.
    uint32_t attempt_count = 0;
  };

  Task<std::shared_ptr<Channel>> GetChannel(const std::string& address);

  Node& node_;
  std::function<ChannelList()> list_carriers_;
  std::function<bool()> is_isolated_;
  std::map<std::string, Peer> peers_;
};

}  // namespace petal
