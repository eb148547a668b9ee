#pragma once

#include <optional>
#include <set>
#include <string>

#include "paxos/candidate.h"
#include "paxos/leader.h"

namespace petal::paxos {

// Tracks the leader, and starts an election without one. A member raises its ballot only after a
// pre-vote in which a quorum reports no leader either, so one that merely cannot hear a healthy
// leader does not depose it.
class Election {
 public:
  Election(Context& context, Leader& leader);

  // The leader that this member follows; empty if none.
  const std::string& GetLeaderAddress() const { return leader_address_; }

  // Notes a sign of life from a leader.
  void ObservePeer(const Header& header);
  // Abandons any candidacy, and gives another member a full timeout to win.
  void RestartTimeout();
  // Hands a candidacy that has won to the Leader.
  void Advance();

  // Ends any leadership or candidacy.
  void HandleHigherBallot();
  void HandlePreVote(const Header& header, const PreVote& pre_vote);
  void HandlePreVoteGrant(const Header& header, const PreVoteGrant& grant);
  void HandleTakeOver(const Header& header);
  void HandlePromise(const Header& header, const Promise& promise);
  void HandlePeerExit(const std::string& address);
  void SuspectLeader(const std::string& address) {
    is_leader_suspected_ = is_leader_suspected_ || address == leader_address_;
  }
  void HandleTick();

 private:
  void StartPreVote();
  void SendPreVotes() const;
  void StartCandidacy();

  Context& context_;
  Leader& leader_;
  std::string leader_address_;
  // What is left of Context::GetBusyLeaderTicks.
  uint64_t ignored_ticks_ = 0;
  uint64_t leader_silent_ticks_ = 0;
  // A client has reported the leader as silent since its last message.
  bool is_leader_suspected_ = false;
  // Until the next pre-vote starts.
  uint64_t remaining_ticks_ = 0;
  // Lengthens each further candidacy, for storage that is slower than the election timeout.
  uint64_t failed_candidacy_count_ = 0;

  // 0 outside a pre-vote.
  uint64_t pre_vote_nonce_ = 0;
  // Consecutive pre-votes have consecutive nonces, from this one on.
  uint64_t first_pre_vote_nonce_ = 0;
  std::set<std::string> granting_addresses_;
  bool has_yielded_ = false;
  std::optional<Candidate> candidate_;
  // The start of the latest candidacy.
  Time candidacy_time_;
};

}  // namespace petal::paxos
