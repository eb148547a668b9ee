#pragma once

#include <optional>
#include <string>
#include <vector>

#include "paxos/leader.h"

namespace petal::paxos {

// Changes the configuration. The leader promotes a learner that has caught up: automatically in
// place of the former identity at its address, and on request in place of another address.
class Membership {
 public:
  Membership(Context& context, Leader& leader) : context_(context), leader_(leader) {}

  void ReplaceMember(const std::string& old_address, const std::string& new_address,
                     StatusCallback on_done);
  std::vector<MemberStatus> ListMembers(const std::string& leader_address) const;

  void ObservePeer(const Header& header);
  // Proposes a promotion that is due.
  void Advance();
  void HandleTick();

 private:
  struct Replacement {
    std::string old_address;
    std::string new_address;
    StatusCallback on_done;
    uint64_t silent_ticks = 0;
  };

  Status ValidateReplacement(const std::string& old_address, const std::string& new_address) const;
  void PromoteIfCaughtUp(const std::string& old_address, const std::string& new_address);
  void FinishReplacement(Status status);

  Context& context_;
  Leader& leader_;
  std::optional<Replacement> replacement_;
};

}  // namespace petal::paxos
