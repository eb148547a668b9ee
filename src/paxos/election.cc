#include "paxos/election.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace petal::paxos {
namespace {

// After this long a follower writes to its leader, so that the transport notices an exit.
constexpr uint64_t kSuspicionTicks = 2;
constexpr uint64_t kMaxBackoffExponent = 4;

}  // namespace

Election::Election(Context& context, Leader& leader) : context_(context), leader_(leader) {}

void Election::ObservePeer(const Header& header) {
  if (!header.is_leader() || header.promised() < context_.GetPromised()) return;
  leader_address_ = header.address();
  leader_silent_ticks_ = 0;
  ignored_ticks_ = context_.GetBusyLeaderTicks();
  is_leader_suspected_ = false;
  failed_candidacy_count_ = 0;
  RestartTimeout();
}

void Election::RestartTimeout() {
  const uint64_t timeout_ticks = context_.GetTimeoutTicks();
  remaining_ticks_ = timeout_ticks + 1 + context_.loop.GetRandom() % timeout_ticks;
  pre_vote_nonce_ = 0;
  has_yielded_ = false;
  candidate_.reset();
}

void Election::HandleHigherBallot() {
  // Candidates that start together displace each other without any timeout.
  const bool has_timed_out =
      (candidate_ || (context_.is_leading && !leader_.IsTransferring())) &&
      context_.loop.GetTime() - candidacy_time_ > context_.options.election_timeout / 2;
  leader_.Stop();
  leader_address_.clear();
  RestartTimeout();
  if (has_timed_out) context_.ReportFalseTimeout();
}

void Election::HandlePeerExit(const std::string& address) {
  if (address != leader_address_) return;
  MarkCovered("paxos.leader_exited");
  leader_address_.clear();
  remaining_ticks_ = 0;
}

void Election::HandleTick() {
  if (context_.is_leading) return RestartTimeout();
  if (!leader_address_.empty()) context_.backoff.RecordSilence(leader_silent_ticks_);
  if (!leader_address_.empty() && ignored_ticks_ > 0) {
    if (--ignored_ticks_ + kSuspicionTicks <= context_.GetBusyLeaderTicks())
      context_.SendMessage(leader_address_, {});
    return;
  }
  if (++leader_silent_ticks_ > context_.GetTimeoutTicks()) leader_address_.clear();
  if (is_leader_suspected_ && !leader_address_.empty() &&
      3 * leader_silent_ticks_ > 2 * context_.GetTimeoutTicks()) {
    MarkCovered("paxos.leader_reported_silent");
    leader_address_.clear();
    remaining_ticks_ = 0;
  }
  if (!leader_address_.empty() && leader_silent_ticks_ >= kSuspicionTicks) {
    context_.SendMessage(leader_address_, {});
  }
  if (remaining_ticks_ > 0) --remaining_ticks_;
  if (remaining_ticks_ == 0) return;
  if (candidate_) candidate_->SendPrepares();
  if (pre_vote_nonce_ != 0) SendPreVotes();
}

void Election::Advance() {
  if (context_.is_leading) return;
  const bool can_campaign = context_.IsVoter() && !context_.store.IsBacklogged();
  if (!can_campaign || (candidate_ && candidate_->GetBallot().configuration_version() !=
                                          context_.configuration.version())) {
    if (candidate_) remaining_ticks_ = 0;
    candidate_.reset();
    pre_vote_nonce_ = 0;
  }
  // A candidate whose storage hangs cannot win, and its requests keep the others from campaigning.
  const bool is_commit_overdue = context_.store.GetCommitTicks() >= context_.GetTimeoutTicks();
  if (can_campaign && !is_commit_overdue && remaining_ticks_ == 0) StartPreVote();
  if (pre_vote_nonce_ != 0 && granting_addresses_.size() + 1 >= context_.GetQuorumSize()) {
    StartCandidacy();
  }
  if (!candidate_ || !candidate_->HasWon()) return;
  leader_.Start(candidate_->GetBallot(), candidate_->TakeRecoveredEntries());
  failed_candidacy_count_ = 0;
  RestartTimeout();
}

void Election::StartPreVote() {
  if (candidate_) ++failed_candidacy_count_;
  const uint64_t expired_nonce = pre_vote_nonce_;
  RestartTimeout();
  if (expired_nonce == 0) first_pre_vote_nonce_ = context_.GenerateNonce();
  pre_vote_nonce_ = expired_nonce == 0 ? first_pre_vote_nonce_ : expired_nonce + 1;
  granting_addresses_.clear();
  SendPreVotes();
}

void Election::SendPreVotes() const {
  Message message;
  message.mutable_pre_vote()->set_nonce(pre_vote_nonce_);
  for (const std::string& address : context_.ListPeers()) context_.SendMessage(address, message);
}

void Election::HandlePreVote(const Header& header, const PreVote& pre_vote) {
  // The header alone lets a sender that lags catch up.
  if (!context_.IsVoter() || context_.is_leading || !leader_address_.empty() ||
      !context_.IsListed(header.address(), header.member_id()) ||
      header.chosen_slot() + kMaxLagSlots < context_.GetChosenSlot()) {
    MarkCovered("paxos.pre_vote_refused");
    return context_.SendMessage(header.address(), {});
  }
  // Of two simultaneous pre-votes, that of the higher address starts over at the next tick. It does
  // so only once, since the other member may be unable to win.
  if (pre_vote_nonce_ != 0 && header.address() < context_.options.address &&
      !std::exchange(has_yielded_, true)) {
    first_pre_vote_nonce_ = pre_vote_nonce_ = context_.GenerateNonce();
    granting_addresses_.clear();
  }
  Message reply;
  reply.mutable_pre_vote_grant()->set_nonce(pre_vote.nonce());
  context_.SendMessage(header.address(), std::move(reply));
}

void Election::HandlePreVoteGrant(const Header& header, const PreVoteGrant& grant) {
  if (grant.nonce() == pre_vote_nonce_) granting_addresses_.insert(header.address());
  // The round trip has outlasted a whole pre-vote, so none can succeed at this timeout.
  if (grant.nonce() >= first_pre_vote_nonce_ && grant.nonce() + 1 < pre_vote_nonce_) {
    first_pre_vote_nonce_ = pre_vote_nonce_;
    context_.ReportFalseTimeout();
  }
}

void Election::HandleTakeOver(const Header& header) {
  if (!context_.IsVoter() || header.promised() != context_.GetPromised()) return;
  MarkCovered("paxos.leadership_transferred");
  StartCandidacy();
}

void Election::StartCandidacy() {
  leader_address_.clear();
  RestartTimeout();
  candidacy_time_ = context_.loop.GetTime();
  remaining_ticks_ <<= std::min(failed_candidacy_count_, kMaxBackoffExponent);
  candidate_.emplace(context_);
}

void Election::HandlePromise(const Header& header, const Promise& promise) {
  if (candidate_ && candidate_->HandlePromise(header, promise)) {
    remaining_ticks_ = std::max(remaining_ticks_, context_.GetTimeoutTicks());
  }
}

}  // namespace petal::paxos
