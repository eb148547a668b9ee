#pragma once

#include <set>
#include <string>

#include "protocol/leader_link.h"

namespace petal {

// Runs forever. While `leader` has no session, it fetches the revocations through a tunnel that one
// of the storage servers at `peer_addresses` carries. Only gateways carry a server's session, and
// the only one that is connected may be the one that was revoked.
Task<> PollRevocations(Node& node, LeaderLink& leader, const std::set<std::string>& peer_addresses,
                       std::function<void()> on_fetched);

}  // namespace petal
