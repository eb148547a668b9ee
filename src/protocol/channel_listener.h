#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/channel.h"
#include "runtime/host_queues.h"

namespace petal {

// Accepts channels and owns them until they close. Serves relay requests itself.
class ChannelListener {
 public:
  // Of authenticated peers.
  static constexpr size_t kMaxChannelCount = 16384;
  // For one role and name, so that no gateway takes them all.
  static constexpr size_t kMaxChannelCountPerPeer = 1024;
  // Of peers without a valid hello yet. Beyond it, the host that has the most loses its oldest.
  static constexpr size_t kMaxHandshakeCount = 4096;

  // Returns the handlers for a peer that has introduced itself, or an error to refuse it.
  using AcceptCallback = std::function<StatusOr<Channel::Handlers>(Channel&)>;
  // Returns whether an address is a node of the cluster to which a connection may be relayed.
  using RelayFilter = std::function<bool(const std::string& address)>;

  ChannelListener(Node& node, AcceptCallback on_accept, RelayFilter may_relay)
      : node_(node), on_accept_(std::move(on_accept)), may_relay_(std::move(may_relay)) {}

  Status Listen(const std::string& address);

  // Closes an accepted channel without an on_closed event.
  void Disconnect(Channel& channel);

  // Sends `request`, which has no response, to every storage server and gateway that is connected.
  void NotifyNodes(const pb::Request& request);

  // Returns the channels that end at this node, of the peers with `role`.
  std::vector<std::shared_ptr<Channel>> ListChannels(pb::Role role) const;

 private:
  using ChannelCounts = std::map<std::pair<pb::Role, std::string>, size_t>;

  void AcceptStream(std::unique_ptr<Stream> stream);
  void EndHandshake(const Channel& channel);
  Status HandleHello(Channel& channel);

  Node& node_;
  AcceptCallback on_accept_;
  RelayFilter may_relay_;
  // Keyed by a counter, so that the order of destruction does not depend on addresses.
  std::map<uint64_t, std::shared_ptr<Channel>> channels_;
  std::map<const Channel*, uint64_t> channel_keys_;
  HostQueues<Channel*> handshakes_;
  std::map<const Channel*, HostQueues<Channel*>::Handle> handshake_handles_;
  ChannelCounts channel_counts_;
  std::map<const Channel*, ChannelCounts::iterator> counted_channels_;
  // By the serial of the credential.
  std::map<uint64_t, std::shared_ptr<CredentialMemory>> credential_memories_;
  uint64_t next_key_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace petal
