#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/leader_link.h"
#include "protocol/peer_probe.h"

namespace petal {

// Tells the leader or a gateway whether this server reaches another one directly. All callers share
// one connection to each peer.
class PeerProber {
 public:
  PeerProber(Node& node, const LeaderLink& leader) : node_(node), leader_(leader) {}

  // Unless `is_verified`, it connects only after the leader has confirmed that the address is that
  // of a storage server.
  void AnswerProbe(pb::Probe probe, bool is_verified, Responder responder) {
    tasks_.Spawn(Probe(std::move(probe), is_verified, std::move(responder)));
  }

  // Returns whether `address` was verified for a recent probe.
  bool IsVerified(const std::string& address) const { return peers_.contains(address); }

  void CloseIdleConnections();

 private:
  struct Peer {
    ProbeConnection connection;
    Time probe_time;
  };

  Task<> Probe(pb::Probe probe, bool is_verified, Responder responder);
  Task<bool> VerifyAddress(std::string address);

  Node& node_;
  const LeaderLink& leader_;
  std::map<std::string, Peer> peers_;
  // Every address that has been in `peers_`. They count as verified while no leader answers.
  std::set<std::string> earlier_addresses_;
  TaskScope tasks_;
};

}  // namespace petal
