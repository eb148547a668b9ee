#include "paxos/bootstrapper.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace petal::paxos {

bool Bootstrapper::CanBootstrap() const {
  return !context_.HasGroup() && !learner_.IsSavingSnapshot() &&
         context_.options.address == context_.options.addresses.front();
}

void Bootstrapper::HandleTick() {
  if (!CanBootstrap()) return;
  if (nonce_ == 0) StartRound();
  ContinueRound();
}

void Bootstrapper::StartRound() {
  nonce_ = context_.GenerateNonce();
  previous_member_ids_ =
      std::exchange(member_ids_, {{context_.options.address, context_.GetMemberId()}});
}

void Bootstrapper::HandleProbeReply(const Header& header, const ProbeReply& reply) {
  const std::vector<std::string>& addresses = context_.options.addresses;
  if (!CanBootstrap() || reply.nonce() != nonce_ || header.group_id() != 0 ||
      !std::ranges::binary_search(addresses, header.address())) {
    return;
  }
  if (!std::ranges::equal(reply.bootstrap_addresses(), addresses)) {
    if (std::exchange(has_warned_, true)) return;
    spdlog::warn(
        "cannot bootstrap the Paxos group: {} has another member list; give each member {}",
        header.address(), fmt::join(addresses, ","));
    return;
  }
  member_ids_[header.address()] = header.member_id();
  if (member_ids_.size() == addresses.size()) ContinueRound();
}

void Bootstrapper::ContinueRound() {
  while (member_ids_.size() == context_.options.addresses.size()) {
    if (member_ids_ != previous_member_ids_) {
      StartRound();
      continue;
    }
    Configuration configuration;
    configuration.set_group_id(context_.GenerateNonce());
    for (const auto& [address, member_id] : member_ids_) {
      Voter& voter = *configuration.add_voters();
      voter.set_address(address);
      voter.set_member_id(member_id);
    }
    spdlog::info("bootstrapping a Paxos group of {}", fmt::join(context_.options.addresses, ","));
    return learner_.CreateGroup(configuration);
  }
  Message message;
  message.mutable_probe()->set_nonce(nonce_);
  for (const std::string& address : context_.options.addresses) {
    if (!member_ids_.contains(address)) context_.SendMessage(address, message);
  }
}

}  // namespace petal::paxos
