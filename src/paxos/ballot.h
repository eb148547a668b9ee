#pragma once

#include <compare>
#include <tuple>

#include "paxos/state.pb.h"

namespace petal::paxos {

inline std::strong_ordering operator<=>(const Ballot& left, const Ballot& right) {
  return std::tuple(left.configuration_version(), left.round(), left.nonce()) <=>
         std::tuple(right.configuration_version(), right.round(), right.nonce());
}

inline bool operator==(const Ballot& left, const Ballot& right) {
  return std::is_eq(left <=> right);
}

inline Ballot MakeBallot(uint64_t configuration_version, uint64_t round, uint64_t nonce) {
  Ballot ballot;
  ballot.set_configuration_version(configuration_version);
  ballot.set_round(round);
  ballot.set_nonce(nonce);
  return ballot;
}

}  // namespace petal::paxos
