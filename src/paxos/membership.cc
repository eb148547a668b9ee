#include "paxos/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "paxos/vote_history.h"

namespace petal::paxos {
namespace {

constexpr Duration kNewMemberTimeout = 5s;

bool IsMemberAddress(const Context& context, const std::string& address) {
  return context.FindVoter(address) != nullptr ||
         std::ranges::count(context.configuration.vacant_addresses(), address) != 0;
}

}  // namespace

void Membership::ReplaceMember(const std::string& old_address, const std::string& new_address,
                               StatusCallback on_done) {
  if (Status status = ValidateReplacement(old_address, new_address); !status.ok()) {
    return context_.DeferStatus(std::move(on_done), std::move(status));
  }
  replacement_ = {old_address, new_address, std::move(on_done)};
  leader_.SetLearnerAddress(new_address);
}

Status Membership::ValidateReplacement(const std::string& old_address,
                                       const std::string& new_address) const {
  if (!leader_.IsReady()) return MakeNotLeaderError();
  if (replacement_) {
    return absl::FailedPreconditionError(fmt::format(
        "{} is still being replaced; retry once that has finished", replacement_->old_address));
  }
  if (new_address.empty()) return absl::InvalidArgumentError("new_address is empty");
  const bool has_old = IsMemberAddress(context_, old_address);
  const bool has_new = IsMemberAddress(context_, new_address);
  if (!has_old && !has_new) {
    return absl::NotFoundError(fmt::format("{} is not a member", old_address));
  }
  if (has_old && has_new && old_address != new_address) {
    return absl::AlreadyExistsError(fmt::format("{} is already a member", new_address));
  }
  return absl::OkStatus();
}

void Membership::ObservePeer(const Header& header) {
  if (!replacement_ || header.address() != replacement_->new_address) return;
  replacement_->silent_ticks = 0;
}

void Membership::Advance() {
  if (!leader_.IsReady()) return;
  for (const std::string& address : context_.ListPeers()) PromoteIfCaughtUp(address, address);
  for (const std::string& address : context_.configuration.vacant_addresses()) {
    PromoteIfCaughtUp(address, address);
  }
  if (replacement_ && context_.FindVoter(replacement_->new_address) == nullptr) {
    PromoteIfCaughtUp(replacement_->old_address, replacement_->new_address);
  }
}

void Membership::PromoteIfCaughtUp(const std::string& old_address, const std::string& new_address) {
  const Followers::Follower* follower = leader_.GetFollowers().FindReachable(new_address);
  if (follower == nullptr || follower->outcome != Accepted::LEARNER ||
      context_.IsListed(new_address, follower->member_id) ||
      follower->chosen_slot + kMaxLagSlots < context_.GetChosenSlot()) {
    return;
  }
  Configuration configuration = context_.configuration;
  configuration.set_version(configuration.version() + 1);
  auto& vacant_addresses = *configuration.mutable_vacant_addresses();
  if (const auto vacancy = std::ranges::find(vacant_addresses, old_address);
      vacancy != vacant_addresses.end()) {
    vacant_addresses.erase(vacancy);
    configuration.add_voters()->set_address(old_address);
  }
  for (Voter& voter : *configuration.mutable_voters()) {
    if (voter.address() != old_address) continue;
    voter.set_address(new_address);
    voter.set_member_id(follower->member_id);
  }
  leader_.ProposeConfiguration(configuration);
}

void Membership::HandleTick() {
  if (!replacement_) return;
  const Voter* voter = context_.FindVoter(replacement_->new_address);
  // A recorded boot proves that the new member has caught up durably, so the old one may be
  // stopped.
  if (voter != nullptr && (voter->member_id() == context_.GetMemberId() ||
                           FindRecordedHistory(context_, voter->member_id()) != nullptr)) {
    MarkCovered("paxos.member_replaced");
    FinishReplacement(absl::OkStatus());
  } else if (voter == nullptr && !leader_.IsReady()) {
    FinishReplacement(absl::UnavailableError("this member is no longer the leader"));
  } else if (++replacement_->silent_ticks > context_.ToTicks(kNewMemberTimeout)) {
    FinishReplacement(absl::DeadlineExceededError(fmt::format(
        "{} does not answer; start it with empty storage, then retry", replacement_->new_address)));
  }
}

void Membership::FinishReplacement(Status status) {
  context_.DeferStatus(std::move(replacement_->on_done), std::move(status));
  replacement_.reset();
  leader_.SetLearnerAddress("");
}

std::vector<MemberStatus> Membership::ListMembers(const std::string& leader_address) const {
  std::vector<MemberStatus> members;
  const auto add_member = [&](const std::string& address, bool is_listed) {
    MemberStatus member{address, is_listed, address == leader_address};
    Doubt doubt;
    if (address == context_.options.address) {
      member.is_voter = context_.IsVoter() && !context_.IsStorageStalled();
      member.is_reachable = true;
      doubt = context_.store.GetState().doubt();
    } else if (context_.is_leading) {
      const Followers::Follower* follower = leader_.GetFollowers().FindReachable(address);
      member.is_reachable = follower != nullptr;
      if (follower != nullptr) {
        member.is_voter = follower->outcome == Accepted::VOTED && !follower->is_storage_stalled;
        doubt = follower->doubt;
      }
    }
    member.may_be_old_image = doubt.may_be_old_image();
    member.is_old_image = doubt.is_old_image();
    member.follows_clean_stop = doubt.follows_clean_stop();
    members.push_back(std::move(member));
  };
  for (const Voter& voter : context_.configuration.voters()) add_member(voter.address(), true);
  for (const std::string& address : context_.configuration.vacant_addresses()) {
    add_member(address, false);
  }
  if (!context_.HasGroup()) {
    for (const std::string& address : context_.options.addresses) add_member(address, false);
  }
  if (replacement_ && context_.FindVoter(replacement_->new_address) == nullptr) {
    add_member(replacement_->new_address, false);
  }
  return members;
}

}  // namespace petal::paxos
