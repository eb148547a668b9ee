#include "paxos/catch_up.h"

#include <utility>

namespace petal::paxos {
namespace {

constexpr uint64_t kRetryTicks = 3;
constexpr uint64_t kSourceTimeoutTicks = 3 * kRetryTicks;

}  // namespace

CatchUp::CatchUp(Context& context, Learner& learner, Leader& leader)
    : context_(context),
      learner_(learner),
      leader_(leader),
      sender_(context),
      nonce_(context.GenerateNonce()) {}

void CatchUp::ObservePeer(const Header& header) {
  const bool is_ahead = header.group_id() != 0 &&
                        (!context_.HasGroup() || header.chosen_slot() > context_.GetChosenSlot());
  if (!is_ahead || !source_.empty() || header.address() == failed_source_) return;
  // No second snapshot can be installed during a save.
  if (learner_.IsSavingSnapshot() && is_snapshot_needed_) return;
  source_ = header.address();
  idle_ticks_ = 0;
  SendFetch();
}

void CatchUp::CancelRequests() {
  nonce_ = context_.GenerateNonce();
  source_.clear();
}

void CatchUp::SendFetch() {
  Message message;
  Fetch& fetch = *message.mutable_fetch();
  fetch.set_nonce(nonce_);
  fetch.set_first_slot(context_.GetChosenSlot() + 1);
  receiver_.DescribeProgress(fetch);
  context_.SendMessage(source_, std::move(message));
}

void CatchUp::HandleFetch(const Header& header, const Fetch& fetch) {
  // A group that has chosen nothing may yet be bootstrapped again, if its bootstrapper is wiped.
  // The new bootstrapper asks only the bootstrap addresses, so no other member may keep a copy of
  // this group.
  if (context_.GetChosenSlot() == 0 && context_.FindVoter(header.address()) == nullptr) return;
  Message message;
  FetchReply& reply = *message.mutable_fetch_reply();
  reply.set_nonce(fetch.nonce());
  const bool is_compacted = fetch.first_slot() <= context_.GetChosenSlot() &&
                            context_.store.FindEntry(fetch.first_slot()) == nullptr;
  if (header.group_id() == 0 || is_compacted) {
    *reply.mutable_chunk() = sender_.ReadChunk(header.address(), fetch, learner_.GetSnapshot());
  } else {
    context_.store.CopyEntries(fetch.first_slot(), context_.GetChosenSlot(),
                               context_.options.page_bytes, *reply.mutable_entries());
  }
  context_.SendMessage(header.address(), std::move(message));
}

void CatchUp::HandleFetchReply(const FetchReply& reply) {
  if (reply.nonce() != nonce_) return;
  // A new nonce keeps the reply to a retried request from starting a second series of requests.
  // The caller's ObservePeer sends the next one.
  CancelRequests();
  is_snapshot_needed_ = reply.has_chunk();
  if (reply.has_chunk()) {
    LearnChunk(reply.chunk());
  } else if (context_.HasGroup()) {
    LearnEntries(reply.entries());
  }
}

void CatchUp::LearnEntries(const EntryList& entries) {
  for (const Entry& entry : entries) {
    const auto is_next = [&] { return entry.slot() == context_.GetChosenSlot() + 1; };
    if (is_next()) leader_.HandleChosenEntry(entry);
    if (!is_next()) continue;
    context_.store.PutEntry(entry);
    learner_.ChooseNextEntry();
    receiver_ = {};
  }
  context_.store.Sync();
}

void CatchUp::LearnChunk(const SnapshotChunk& chunk) {
  if (auto snapshot = receiver_.AddChunk(chunk)) learner_.InstallSnapshot(*std::move(snapshot));
}

void CatchUp::HandleTick() {
  sender_.HandleTick();
  if (++idle_ticks_ % kRetryTicks != 0) return;
  failed_source_.clear();
  if (source_.empty()) return;
  if (idle_ticks_ < kSourceTimeoutTicks) return SendFetch();
  failed_source_ = std::exchange(source_, {});
}

}  // namespace petal::paxos
