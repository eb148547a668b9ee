#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/channel.h"
#include "runtime/task.h"

namespace petal {

// A storage server's connections to other storage servers, opened on demand.
class PeerPool {
 public:
  explicit PeerPool(Node& node) : node_(node) {}

  // Fails with Unavailable as soon as the peer stops answering pings, so `timeout` only bounds the
  // peer's own queueing. After such a failure the next call goes through a metadata server.
  Task<CallResult> Call(std::string address, pb::Request request, Duration timeout);

  void CloseIdleConnections();

 private:
  struct Peer {
    std::shared_ptr<Channel> channel;
    uint32_t failure_count = 0;
  };

  std::shared_ptr<Channel> GetChannel(const std::string& address);

  Node& node_;
  std::map<std::string, Peer> peers_;
};

}  // namespace petal
