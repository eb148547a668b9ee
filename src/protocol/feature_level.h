#pragma once

#include <cstdint>

namespace petal {

// Numbers the sets of commands, fields and messages that nodes understand. Each hello carries the
// sender's highest level. The cluster uses a level only after the leader has committed it, which it
// does once every node supports it. The committed level never falls.
using FeatureLevel = uint32_t;

inline constexpr FeatureLevel kFeatureLevelV03 = 0;
inline constexpr FeatureLevel kFeatureLevelV04 = 1;
inline constexpr FeatureLevel kFeatureLevelV05 = 2;
inline constexpr FeatureLevel kFeatureLevelV06 = 3;
inline constexpr FeatureLevel kFeatureLevelV07 = 4;
// A peer below this level is refused. The earlier levels occur only in stored data.
inline constexpr FeatureLevel kMinFeatureLevel = kFeatureLevelV05;
inline constexpr FeatureLevel kMaxFeatureLevel = kFeatureLevelV07;

}  // namespace petal
