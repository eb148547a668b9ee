#pragma once

#include <cstdlib>

namespace petal {

// Prototypes of two rejected designs, for measurement only. They follow the design's I/O path and
// have no recovery: a crash, an epoch change or a snapshot loses data.
inline int GetPrototypeSetting(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? 0 : std::atoi(value);
}

// The gateway sends a write to one replica, which forwards it to the other.
inline const bool kUsesForwarding = GetPrototypeSetting("PETAL_PROTOTYPE_FORWARDING") != 0;
// Small writes go to a data journal, and later to their place in a 64 KiB chunk.
inline const bool kWritesInPlace = GetPrototypeSetting("PETAL_PROTOTYPE_IN_PLACE") != 0;
// The one-way delay of every data frame.
inline const int kLinkDelayUs = GetPrototypeSetting("PETAL_PROTOTYPE_LINK_DELAY_US");

}  // namespace petal
