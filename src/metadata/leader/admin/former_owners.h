#pragma once

#include <set>

#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// Fails while a gateway process may still write to the segments of `disk` at `segment_indexes`.
// It could be partitioned together with their servers, which then cannot fence it.
Status CheckFormerOwnersStopped(const GlobalState& state, GatewaySessions& gateways,
                                const DiskState& disk, const std::set<uint32_t>& segment_indexes);

}  // namespace petal
