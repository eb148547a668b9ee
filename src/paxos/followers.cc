#include "paxos/followers.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "paxos/vote_history.h"

namespace petal::paxos {
namespace {

// `member` is a Header or a MemberState.
template <typename Message>
uint64_t ComputeBootDigest(const Context& context, const Message& member) {
  uint64_t digest = member.history().boot_nonce();
  for (const VoteHistory& history : member.recorded_histories()) {
    if (std::ranges::count(context.configuration.voters(), history.member_id(),
                           &Voter::member_id) != 0)
      digest ^= history.boot_nonce();
  }
  return digest;
}

bool HasVotedWithLog(const Followers::Follower& follower, uint64_t sequence, uint64_t slot) {
  return follower.outcome == Accepted::VOTED && follower.voted_sequence >= sequence &&
         follower.chosen_slot >= slot;
}

}  // namespace

void Followers::Reset() {
  followers_.clear();
  for (const std::string& address : context_.ListPeers()) followers_[address] = {};
}

bool Followers::RecordReply(const Header& header, const Accepted& accepted) {
  Follower& follower = followers_[header.address()];
  follower.ticks_since_reply = 0;
  if (accepted.sequence() >= follower.sequence) {
    follower.sequence = accepted.sequence();
    follower.member_id = header.member_id();
    follower.chosen_slot = header.chosen_slot();
    follower.outcome = accepted.outcome();
    follower.is_storage_stalled = accepted.is_storage_stalled();
    follower.doubt = header.doubt();
    follower.boot_digest = ComputeBootDigest(context_, header);
  }
  if (accepted.outcome() != Accepted::VOTED || !IsFromCurrentBoot(context_, header)) return false;
  follower.voted_sequence = std::max(follower.voted_sequence, accepted.sequence());
  follower.ticks_since_vote = 0;
  for (const uint64_t slot : accepted.slots()) {
    follower.last_accepted_slot = std::max(follower.last_accepted_slot, slot);
  }
  return true;
}

bool Followers::RecordBoot(const Header& header) {
  const uint64_t boot_nonce = header.history().boot_nonce();
  return std::exchange(followers_[header.address()].boot_nonce, boot_nonce) != boot_nonce;
}

void Followers::HandleTick() {
  for (auto& [address, follower] : followers_) {
    ++follower.ticks_since_vote;
    ++follower.ticks_since_reply;
  }
}

const Followers::Follower* Followers::FindReachable(const std::string& address) const {
  const auto found = followers_.find(address);
  const bool is_reachable = found != followers_.end() && found->second.sequence != 0 &&
                            found->second.ticks_since_reply <= context_.GetTimeoutTicks();
  return is_reachable ? &found->second : nullptr;
}

uint64_t Followers::GetQuorumSilence() const {
  std::vector<uint64_t> silences = {0};
  for (const auto& [address, follower] : followers_) {
    if (context_.FindVoter(address) != nullptr) silences.push_back(follower.ticks_since_vote);
  }
  std::ranges::sort(silences);
  return silences.at(context_.GetQuorumSize() - 1);
}

bool Followers::HasQuorum() const {
  // All followers take their snapshots at the same slot. Only progress needs a leader to step down.
  return GetQuorumSilence() <= context_.GetTimeoutTicks() + 4 * context_.GetBusyLeaderTicks();
}

bool Followers::IsConfirmed(uint64_t sequence) const {
  const size_t count = std::ranges::count_if(
      followers_, [sequence](const auto& item) { return item.second.voted_sequence >= sequence; });
  return count + 1 >= context_.GetQuorumSize();
}

bool Followers::ProvesLog(uint64_t sequence, uint64_t slot) const {
  int witness_count = 0;
  size_t intact_count = 0;
  const auto count_witness = [&](const Doubt& doubt) {
    if (doubt.lacks_earlier_votes() || doubt.is_old_image()) return;
    ++witness_count;
    if (!doubt.may_be_old_image()) ++intact_count;
  };
  count_witness(context_.store.GetState().doubt());
  for (const auto& [address, follower] : followers_) {
    if (HasVotedWithLog(follower, sequence, slot)) count_witness(follower.doubt);
  }
  // At most one member has an old image, and a quorum of several members has two.
  return intact_count >= context_.GetQuorumSize() ||
         witness_count >= std::max(2, context_.configuration.voters_size()) ||
         AreAllVotersIntact(sequence, slot);
}

bool Followers::ProvesLogUnlessMoved(uint64_t sequence, uint64_t slot) const {
  const auto is_witness = [](const Doubt& doubt) {
    return !doubt.lacks_earlier_votes() && (!doubt.may_be_old_image() || doubt.is_latest_on_host());
  };
  const size_t count = std::ranges::count_if(followers_, [&](const auto& entry) {
    return HasVotedWithLog(entry.second, sequence, slot) && is_witness(entry.second.doubt);
  });
  return count + (is_witness(context_.store.GetState().doubt()) ? 1 : 0) >=
         context_.GetQuorumSize();
}

bool Followers::AreAllVotersIntact(uint64_t sequence, uint64_t slot) const {
  const auto has_complete_boots = [](const Doubt& doubt) {
    return !doubt.has_new_identity() &&
           (!doubt.may_be_old_image() || doubt.follows_clean_stop() || doubt.is_latest_on_host());
  };
  const MemberState& state = context_.store.GetState();
  const uint64_t boot_digest = ComputeBootDigest(context_, state);
  return context_.configuration.voters_size() > 1 && has_complete_boots(state.doubt()) &&
         std::ranges::all_of(context_.ListPeers(), [&](const std::string& address) {
           const Follower& follower = followers_.at(address);
           return HasVotedWithLog(follower, sequence, slot) && has_complete_boots(follower.doubt) &&
                  follower.boot_digest == boot_digest;
         });
}

size_t Followers::CountWithoutSlot(uint64_t slot) const {
  return std::ranges::count_if(context_.ListPeers(), [&](const std::string& address) {
    return followers_.at(address).last_accepted_slot < slot;
  });
}

std::optional<std::string> Followers::SelectSuccessor() const {
  std::optional<std::string> successor;
  std::pair<uint64_t, bool> highest_rank = {0, true};
  for (const auto& [address, follower] : followers_) {
    const std::pair rank(follower.voted_sequence, address > context_.options.address);
    if (rank > highest_rank && !follower.is_storage_stalled && FindReachable(address) != nullptr &&
        follower.chosen_slot + kMaxLagSlots >= context_.GetChosenSlot()) {
      highest_rank = rank;
      successor = address;
    }
  }
  return successor;
}

}  // namespace petal::paxos
