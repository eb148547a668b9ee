#pragma once

#include <cstdint>

namespace petal {

// `metadata recover` skips this many generations and layers, which the former group may have told
// only to gateways.
inline constexpr uint32_t kUnseenChangeCount = 1024;

}  // namespace petal
