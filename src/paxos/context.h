#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "paxos/ballot.h"
#include "paxos/log_store.h"
#include "paxos/messages.pb.h"
#include "paxos/replicated_log.h"
#include "paxos/timeout_backoff.h"

namespace petal::paxos {

inline constexpr Duration kBusyTimePerStateByte = 12ns;

// An acceptor takes no entry further than this beyond its chosen slot.
inline constexpr uint64_t kMaxUnchosenSlots = 1024;
// A member that lags by no more than this may be promoted or elected.
inline constexpr uint64_t kMaxLagSlots = 64;

// What the roles of one member share: its injected environment, its store and its configuration.
//
// Timeouts are counted in ticks of one heartbeat interval. A pause of any length is a single tick,
// so a member never suspects a peer because of its own pause.
struct Context {
  Context(EventLoop& loop, Storage& storage, Transport& transport, LogOptions options);

  uint64_t GetMemberId() const { return store.GetState().history().member_id(); }
  uint64_t GetChosenSlot() const { return store.GetState().chosen_slot(); }
  const Ballot& GetPromised() const { return store.GetState().promised(); }
  bool HasGroup() const { return configuration.group_id() != 0; }
  size_t GetQuorumSize() const { return static_cast<size_t>(configuration.voters_size()) / 2 + 1; }
  // Returns null if the configuration has no voter at `address`.
  const Voter* FindVoter(const std::string& address) const;
  bool IsListed(const std::string& address, uint64_t member_id) const;
  bool IsSelfListed() const { return IsListed(options.address, GetMemberId()); }
  bool IsVoter() const { return is_verified && IsSelfListed(); }
  // The addresses of the other voters.
  std::vector<std::string> ListPeers() const;

  // Never 0.
  uint64_t GenerateNonce() const { return loop.GetRandom() | 1; }
  uint64_t ToTicks(Duration duration) const;
  uint64_t GetTimeoutTicks() const {
    return ToTicks(options.election_timeout) * backoff.GetFactor();
  }
  // A leader's loop iterations grow with the state, so this much of its silence does not count.
  uint64_t GetBusyLeaderTicks() const {
    return kBusyTimePerStateByte * snapshot_bytes / options.heartbeat_interval;
  }
  // A commit has lasted for several election timeouts, so this member casts no vote on entries.
  bool IsStorageStalled() const { return store.GetCommitTicks() >= GetStallTicks(); }
  uint64_t GetStallTicks() const { return 6 * GetTimeoutTicks(); }

  // Adds the header.
  void SendMessage(const std::string& address, Message message) const;
  // As SendMessage, through the member at `relay_address`. Before 0.5.0, that member drops it.
  void SendRelayedMessage(const std::string& relay_address, const std::string& address,
                          Message message) const;
  // Tells every member, and `backoff`, that this one has lost its role to a timeout.
  void ReportFalseTimeout();
  // Runs `callback` from the event loop. Callbacks keep their order.
  void DeferCallback(Callback callback);
  void DeferStatus(StatusCallback callback, Status status);

  EventLoop& loop;
  Storage& storage;
  Transport& transport;
  const LogOptions options;
  LogStore store;
  TimeoutBackoff backoff{ToTicks(options.election_timeout)};
  // The configuration that governs the slot after the chosen slot. Written by the Learner.
  Configuration configuration;
  // The size of the latest snapshot.
  int64_t snapshot_bytes = 0;
  // Written by the BootVerifier.
  bool is_verified = false;
  // Whether this member runs phase 2. Written by the Leader.
  bool is_leading = false;

 private:
  std::string EncodeMessage(Message message) const;

  std::vector<Callback> deferred_callbacks_;
  Timer defer_timer_;
};

}  // namespace petal::paxos
