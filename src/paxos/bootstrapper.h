#pragma once

#include <map>
#include <string>

#include "paxos/learner.h"

namespace petal::paxos {

// Bootstraps the group. Only the member with the lowest address does so, and only after two
// consecutive rounds of probes in which every address answered with the same durable identity and
// no group. At the instant between the rounds, no member of any earlier group was left.
class Bootstrapper {
 public:
  Bootstrapper(Context& context, Learner& learner) : context_(context), learner_(learner) {}

  void HandleTick();
  void HandleProbeReply(const Header& header, const ProbeReply& reply);

 private:
  bool CanBootstrap() const;
  void StartRound();
  void ContinueRound();

  Context& context_;
  Learner& learner_;
  uint64_t nonce_ = 0;
  // By address.
  std::map<std::string, uint64_t> member_ids_;
  std::map<std::string, uint64_t> previous_member_ids_;
  bool has_warned_ = false;
};

}  // namespace petal::paxos
