#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "metadata/change_witness.h"
#include "paxos/replicated_log.h"
#include "protocol/channel.h"

namespace petal {

// Sends Paxos messages over one outgoing channel per member. The position of `witness` precedes
// them on each channel, and is repeated periodically.
class PaxosTransport final : public paxos::Transport {
 public:
  // `on_refused` runs when no process listens at an address. `get_timeout_factor` returns
  // ReplicatedLog::GetTimeoutFactor, which also applies to silent connections.
  PaxosTransport(Node& node, const ChangeWitness& witness,
                 std::function<void(const std::string&)> on_refused,
                 std::function<int64_t()> get_timeout_factor)
      : node_(node),
        witness_(witness),
        on_refused_(std::move(on_refused)),
        get_timeout_factor_(std::move(get_timeout_factor)) {}

  void SendMessage(const std::string& address, std::string message) override;

  // Connects at once, to learn whether the member's process has exited.
  void CheckMember(const std::string& address);

  std::vector<std::shared_ptr<Channel>> ListChannels() const;

 private:
  struct Peer {
    std::shared_ptr<Channel> channel;
    Time connect_time;
    Time next_path_test_time;
    TaskScope watcher;
  };

  void Connect(const std::string& address, Peer& peer);
  Task<> WatchConnection(Peer& peer);

  Node& node_;
  const ChangeWitness& witness_;
  std::function<void(const std::string&)> on_refused_;
  std::function<int64_t()> get_timeout_factor_;
  std::map<std::string, Peer> peers_;
};

}  // namespace petal
