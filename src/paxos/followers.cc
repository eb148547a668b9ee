#include "paxos/followers.h"

#include <algorithm>

#include "paxos/vote_history.h"

namespace petal::paxos {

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
  }
  if (accepted.outcome() != Accepted::VOTED || !IsFromCurrentBoot(context_, header)) return false;
  follower.voted_sequence = std::max(follower.voted_sequence, accepted.sequence());
  follower.ticks_since_vote = 0;
  return true;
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

bool Followers::HasQuorum() const {
  const size_t count = std::ranges::count_if(followers_, [this](const auto& item) {
    return context_.FindVoter(item.first) != nullptr &&
           item.second.ticks_since_vote <= context_.GetTimeoutTicks();
  });
  return count + 1 >= context_.GetQuorumSize();
}

bool Followers::IsConfirmed(uint64_t sequence) const {
  const size_t count = std::ranges::count_if(
      followers_, [sequence](const auto& item) { return item.second.voted_sequence >= sequence; });
  return count + 1 >= context_.GetQuorumSize();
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
