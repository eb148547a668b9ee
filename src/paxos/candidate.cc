#include "paxos/candidate.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coverage.h"

namespace petal::paxos {

Candidate::Candidate(Context& context)
    : context_(context),
      ballot_(MakeBallot(context.configuration.version(), context.GetPromised().round() + 1,
                         context.GenerateNonce())) {
  PETAL_CHECK(RaisePromise(context_, ballot_));
  CountVote(context_);
  vote_count_ = context_.store.GetState().history().vote_count();
  context_.store.Sync();
  for (const std::string& address : context_.ListPeers()) cursors_[address] = {};
  SendPrepares();
}

void Candidate::SendPrepares() const {
  for (const auto& [address, cursor] : cursors_) SendPrepare(address, cursor);
}

void Candidate::SendPrepare(const std::string& address, const PageCursor& cursor) const {
  Message message;
  *message.mutable_prepare()->mutable_ballot() = ballot_;
  message.mutable_prepare()->set_first_slot(cursor.next_slot);
  context_.SendMessage(address, std::move(message));
}

bool Candidate::HandlePromise(const Header& header, const Promise& promise) {
  const auto found = cursors_.find(header.address());
  if (promise.ballot() != ballot_ || found == cursors_.end()) return false;
  if (!found->second.Advance(header, promise.page())) return false;
  MergeEntries(promise.page().entries());
  if (!found->second.IsComplete()) SendPrepare(header.address(), found->second);
  return true;
}

void Candidate::MergeEntries(const EntryList& entries) {
  for (const Entry& entry : entries) {
    // An earlier configuration chooses nothing after the slot that ended it.
    if (entry.ballot().configuration_version() != ballot_.configuration_version()) continue;
    const auto [merged, is_new] = entries_.try_emplace(entry.slot(), entry);
    if (merged->second.value().origin() != entry.value().origin()) {
      MarkCovered("paxos.conflicting_values_recovered");
    }
    if (!is_new && merged->second.ballot() < entry.ballot()) merged->second = entry;
  }
}

bool Candidate::HasWon() const {
  const auto promise_count = std::ranges::count_if(
      cursors_, [this](const auto& item) { return item.second.HasAllEntries(context_); });
  return context_.store.GetDurableHistory().vote_count() >= vote_count_ &&
         static_cast<size_t>(promise_count) + 1 >= context_.GetQuorumSize();
}

std::map<uint64_t, Entry> Candidate::TakeRecoveredEntries() {
  uint64_t next_slot = 0;
  do {
    const EntryPage page = ReadAcceptedPage(context_, next_slot);
    MergeEntries(page.entries());
    next_slot = page.next_slot();
  } while (next_slot != 0);
  entries_.erase(entries_.begin(), entries_.upper_bound(context_.GetChosenSlot()));
  return std::move(entries_);
}

}  // namespace petal::paxos
