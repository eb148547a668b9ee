#pragma once

#include <string>
#include <vector>

#include "paxos/replicated_log.h"
#include "runtime/task.h"

namespace petal::paxos {

// Operations on the storage of a stopped member, after its group has lost the majority for good.

// Applies the snapshot and the commands that the member at `address` knows to be chosen.
Status ReplayStorage(EventLoop& loop, Storage& storage, const std::string& address,
                     StateMachine& state_machine);

// Replaces the content of `storage` by a new group that starts from the snapshot `state`. Its only
// voter is `address`. An empty member at another of `addresses` becomes a voter once it catches up.
Task<> ForceNewGroup(EventLoop& loop, Storage& storage, std::string address,
                     std::vector<std::string> addresses, std::string state);

}  // namespace petal::paxos
