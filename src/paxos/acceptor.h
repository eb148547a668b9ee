#pragma once

#include "paxos/context.h"

// The acceptor role. Its whole state is in the LogStore, and it replies to a request for a vote
// only once that vote is durable.
namespace petal::paxos {

// Raises the promised ballot to `ballot`, unless that belongs to a configuration that this member
// has not learned yet. Returns whether it rose.
bool RaisePromise(Context& context, const Ballot& ballot);

// Counts a promise or an accept in this member's history.
void CountVote(Context& context);

// Stores `entry`, unless its slot is chosen or holds a ballot at least as high. Returns
// whether it did.
bool AcceptEntry(Context& context, const Entry& entry);

// Returns the accepted entries that are not known to be chosen, from `first_slot`.
EntryPage ReadAcceptedPage(const Context& context, uint64_t first_slot);

void HandlePrepare(Context& context, const Header& header, const Prepare& prepare);
void HandleAccept(Context& context, const Header& header, const Accept& accept);

// Tracks the pages that one peer has sent.
struct PageCursor {
  // Returns false, and changes nothing, unless `page` is the next one.
  bool Advance(const Header& header, const EntryPage& page);
  bool IsComplete() const { return next_slot == LogStore::kLastSlot; }
  // Whether this member has seen all of the peer's entries, the chosen ones through catch-up.
  bool HasAllEntries(const Context& context) const {
    return IsComplete() && context.GetChosenSlot() >= chosen_slot;
  }

  uint64_t next_slot = 0;
  uint64_t chosen_slot = 0;
};

}  // namespace petal::paxos
