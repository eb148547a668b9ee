#pragma once

#include <map>
#include <string>

#include "paxos/acceptor.h"

namespace petal::paxos {

// Phase 1 of one ballot, for all slots after the chosen slot.
class Candidate {
 public:
  // Promises a new ballot locally, and asks the peers to.
  explicit Candidate(Context& context);

  const Ballot& GetBallot() const { return ballot_; }
  // Repeats the requests, also to peers that have promised, which keeps them from campaigning.
  void SendPrepares() const;
  // The sender must be a current voter. Returns whether the promise holds a new page.
  bool HandlePromise(const Header& header, const Promise& promise);

  // Whether a quorum has promised, and this member has learned all that they know to be chosen.
  bool HasWon() const;
  // Returns the values that the winner must propose again: by slot, that of the highest ballot.
  std::map<uint64_t, Entry> TakeRecoveredEntries();

 private:
  void SendPrepare(const std::string& address, const PageCursor& cursor) const;
  void MergeEntries(const EntryList& entries);

  Context& context_;
  Ballot ballot_;
  // The vote count from which the local promise is durable.
  uint64_t vote_count_;
  std::map<std::string, PageCursor> cursors_;  // By address.
  std::map<uint64_t, Entry> entries_;
};

}  // namespace petal::paxos
