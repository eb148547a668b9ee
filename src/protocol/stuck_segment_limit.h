#pragma once

#include <cstddef>

namespace petal {

// GatewayHeartbeat.stuck_segments has at most this many segments that have requests. A shorter
// list has all of them.
inline constexpr size_t kMaxBusyStuckSegmentCount = 256;

}  // namespace petal
