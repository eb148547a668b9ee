#include "paxos/acceptor.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace petal::paxos {
namespace {

// The promised ballot has already been raised to the sender's.
bool CanVote(const Context& context, const Ballot& ballot) {
  return context.IsVoter() && ballot == context.GetPromised() &&
         ballot.configuration_version() == context.configuration.version();
}

bool IsLearner(const Context& context) {
  return !context.IsSelfListed() &&
         context.store.GetDurableHistory().member_id() == context.GetMemberId();
}

}  // namespace

bool RaisePromise(Context& context, const Ballot& ballot) {
  // A promise in an unknown configuration would block the ballots that can still reveal it.
  if (ballot <= context.GetPromised() ||
      ballot.configuration_version() > context.configuration.version()) {
    return false;
  }
  *context.store.EditState().mutable_promised() = ballot;
  return true;
}

void CountVote(Context& context) {
  VoteHistory& history = *context.store.EditState().mutable_history();
  history.set_vote_count(history.vote_count() + 1);
}

bool AcceptEntry(Context& context, const Entry& entry) {
  const Entry* stored = context.store.FindEntry(entry.slot());
  if (entry.slot() <= context.GetChosenSlot() ||
      (stored != nullptr && stored->ballot() >= entry.ballot())) {
    return false;
  }
  context.store.PutEntry(entry);
  return true;
}

EntryPage ReadAcceptedPage(const Context& context, uint64_t first_slot) {
  EntryPage page;
  page.set_first_slot(first_slot);
  page.set_next_slot(context.store.CopyEntries(std::max(first_slot, context.GetChosenSlot() + 1),
                                               LogStore::kLastSlot, context.options.page_bytes,
                                               *page.mutable_entries()));
  return page;
}

void HandlePrepare(Context& context, const Header& header, const Prepare& prepare) {
  // The header alone tells the candidate of the higher ballot or the newer configuration.
  if (!CanVote(context, prepare.ballot())) return context.SendMessage(header.address(), {});
  if (prepare.first_slot() == 0) CountVote(context);
  context.store.Sync([&context, address = header.address(), prepare] {
    if (!CanVote(context, prepare.ballot())) return;
    Message reply;
    *reply.mutable_promise()->mutable_ballot() = prepare.ballot();
    *reply.mutable_promise()->mutable_page() = ReadAcceptedPage(context, prepare.first_slot());
    context.SendMessage(address, std::move(reply));
  });
}

void HandleAccept(Context& context, const Header& header, const Accept& accept) {
  Message reply;
  Accepted& accepted = *reply.mutable_accepted();
  *accepted.mutable_ballot() = accept.ballot();
  accepted.set_sequence(accept.sequence());
  accepted.set_is_storage_stalled(context.IsStorageStalled());
  if (CanVote(context, accept.ballot())) {
    accepted.set_outcome(Accepted::VOTED);
    const uint64_t chosen_slot = context.GetChosenSlot();
    for (const Entry& entry : accept.entries()) {
      if (entry.slot() <= chosen_slot || entry.slot() > chosen_slot + kMaxUnchosenSlots) continue;
      if (AcceptEntry(context, entry)) CountVote(context);
      accepted.add_slots(entry.slot());
    }
  } else if (IsLearner(context)) {
    accepted.set_outcome(Accepted::LEARNER);
  }
  if (accepted.slots().empty()) return context.SendMessage(header.address(), std::move(reply));
  context.store.Sync([&context, address = header.address(), reply = std::move(reply)]() mutable {
    context.SendMessage(address, std::move(reply));
  });
}

bool PageCursor::Advance(const Header& header, const EntryPage& page) {
  if (IsComplete() || page.first_slot() != next_slot) return false;
  chosen_slot = std::max(chosen_slot, header.chosen_slot());
  next_slot = page.next_slot() == 0 ? LogStore::kLastSlot : page.next_slot();
  if (!IsComplete()) MarkCovered("paxos.entries_span_pages");
  return true;
}

}  // namespace petal::paxos
