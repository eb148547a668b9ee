#pragma once

#include <map>
#include <optional>
#include <string>

#include "paxos/context.h"

namespace petal::paxos {

// What a leader has heard from the other members in its current ballot.
class Followers {
 public:
  struct Follower {
    // From the reply with the highest sequence.
    uint64_t sequence = 0;
    uint64_t member_id = 0;
    uint64_t chosen_slot = 0;
    Accepted::Outcome outcome = Accepted::REJECTED;
    bool is_storage_stalled = false;
    Doubt doubt;
    // Identifies the boots of all voters, as it has recorded them.
    uint64_t boot_digest = 0;

    // Of its last vote.
    uint64_t boot_nonce = 0;
    uint64_t last_accepted_slot = 0;
    uint64_t voted_sequence = 0;
    uint64_t ticks_since_vote = 0;
    uint64_t ticks_since_reply = 0;
  };

  explicit Followers(const Context& context) : context_(context) {}

  // Starts a ballot, in which every voter has one election timeout to answer.
  void Reset();
  // Returns whether the reply is a vote that counts.
  bool RecordReply(const Header& header, const Accepted& accepted);
  // Returns whether `header`, that of a vote, is the first of its sender's boot in this ballot.
  bool RecordBoot(const Header& header);
  void HandleTick();

  // Returns null unless the member at `address` replied within the election timeout.
  const Follower* FindReachable(const std::string& address) const;
  // Returns the shortest time, in ticks, within which a quorum has voted.
  uint64_t GetQuorumSilence() const;
  // Whether a quorum voted within the election timeout.
  bool HasQuorum() const;
  // Whether a quorum still held the leader's ballot on receiving Accept `sequence` or a later one.
  bool IsConfirmed(uint64_t sequence) const;
  // Whether the voters that have answered Accept `sequence` or a later one, and have chosen this
  // log up to `slot`, include an intact member of every earlier quorum.
  bool ProvesLog(uint64_t sequence, uint64_t slot) const;
  // As ProvesLog; see ReplicatedLog::IsProvenUnlessMoved.
  bool ProvesLogUnlessMoved(uint64_t sequence, uint64_t slot) const;
  // Counts the other voters that have not accepted `slot` in this ballot.
  size_t CountWithoutSlot(uint64_t slot) const;
  // Returns the voting follower that answered the latest Accept, if there is one. Of several, it is
  // the next after the leader in the cyclic order of addresses, so that handovers reach each
  // member.
  std::optional<std::string> SelectSuccessor() const;

 private:
  // Whether no voter has lost a vote. A quorum records each boot before it votes, so voters that
  // agree on each other's boots refute an image from before a clean stop's next boot.
  bool AreAllVotersIntact(uint64_t sequence, uint64_t slot) const;

  const Context& context_;
  std::map<std::string, Follower> followers_;  // By address.
};

}  // namespace petal::paxos
