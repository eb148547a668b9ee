#pragma once

#include <cstdint>

#include "base/status.h"

namespace petal {

// Returns the lowest port at or above `first_port` that starts `count` consecutive ports, all below
// `end_port`, on which a listener can bind to 127.0.0.1 now.
StatusOr<uint32_t> FindFreePorts(uint32_t first_port, uint32_t end_port, uint32_t count);

// As FindFreePorts, from a random port below the kernel's ephemeral range. A port inside that range
// could be taken by an outgoing connection while its node is down.
StatusOr<uint32_t> ChooseBasePort(uint32_t count);

}  // namespace petal
