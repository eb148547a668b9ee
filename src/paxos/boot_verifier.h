#pragma once

#include <map>
#include <string>

#include "paxos/acceptor.h"

namespace petal::paxos {

// Decides when a listed member may vote after a restart, in two rounds of probes:
//
// 1. Peers compare its recovered history with their records, and send the entries that they hold.
// 2. It increments its boot count, and peers record that durably.
//
// Each round needs a quorum that includes this member, and every other peer that is not silent.
class BootVerifier {
 public:
  explicit BootVerifier(Context& context) : context_(context) {}

  // Forgets all progress, for a new identity.
  void Reset();
  // Moves on as far as the replies, the configuration and the chosen slot allow.
  void Advance();

  void HandleProbeReply(const Header& header, const ProbeReply& reply);
  void HandleConnectionRefused(const std::string& address);
  void HandleTick();

 private:
  enum class State { kIdle, kComparing, kSavingBoot, kRecording };

  struct Peer {
    PageCursor cursor;
    // Whether the replies come from the listed identity.
    bool is_listed = false;
    uint64_t silent_ticks = 0;
  };

  bool IsProbing() const;
  void StartRound(State state);
  void SendProbe(const std::string& address, const Peer& peer) const;
  bool IsRoundComplete() const;
  void SaveBoot();

  Context& context_;
  State state_ = State::kIdle;
  uint64_t nonce_ = 0;
  uint64_t configuration_version_ = 0;
  std::map<std::string, Peer> peers_;  // By address.
};

}  // namespace petal::paxos
