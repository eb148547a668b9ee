#pragma once

#include "metadata/change_witness.h"
#include "metadata/leader/command_log.h"

namespace petal {

// Makes the leader refuse all work if its state lacks the change that `witness` remembers.
Task<> HaltIfRefutedByHost(LeaderContext& context, const ChangeWitness& witness);

}  // namespace petal
