#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "protocol/channel.h"
#include "runtime/task.h"

namespace petal {

// Finds the leader of the metadata servers.
class LeaderFinder {
 public:
  explicit LeaderFinder(Node& node) : node_(node), addresses_(node.cluster.metadata_addresses) {}

  // Asks all metadata servers at once, and returns a channel to the one that leads. A leader that
  // only the other metadata servers can reach is connected through one of them. Fails with
  // Unavailable if there is none now, and with Unauthenticated if they refuse this node.
  // A call that fails leaves its connections, even those in a handshake, to the next call: a large
  // cluster would otherwise start more TLS handshakes than the servers can finish in time.
  Task<StatusOr<std::shared_ptr<Channel>>> Connect();

  // Remembers a metadata server that the configuration may not list.
  void AddAddress(const std::string& address);

  // The address of the leader that Connect last found.
  const std::string& GetLeaderAddress() const { return leader_address_; }

 private:
  struct Search;
  struct Connection {
    std::shared_ptr<Channel> channel;
    // Of the oldest request that may be unanswered.
    Time request_time;
    Duration silence_timeout = Duration::zero();
  };

  // Returns the kept connection, or a new one if that has closed or stayed silent.
  std::shared_ptr<Channel> GetChannel(const std::string& address, const std::string& relay_address);
  void AskServer(const std::shared_ptr<Search>& round, const std::string& address,
                 const std::string& relay_address);

  Node& node_;
  std::vector<std::string> addresses_;
  std::string leader_address_;
  // By address and relay address.
  std::map<std::pair<std::string, std::string>, Connection> connections_;
  // Grows while no server answers in time, so that a slow network or leader is still found.
  Duration timeout_ = node_.GetTiming().ScaleLeaderTimeout(100ms);
};

}  // namespace petal
