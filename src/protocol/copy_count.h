#pragma once

#include <cstdint>

namespace petal {

// The number of servers that hold each segment of a disk. Three need kFeatureLevelV06.
inline constexpr uint32_t kMinCopyCount = 2;
inline constexpr uint32_t kMaxCopyCount = 3;

// Records and views omit the field for two copies, so they equal those of version 0.5.0.
constexpr uint32_t EncodeCopyCount(uint32_t copy_count) {
  return copy_count == kMinCopyCount ? 0 : copy_count;
}
constexpr uint32_t DecodeCopyCount(uint32_t field) {
  return field == kMaxCopyCount ? kMaxCopyCount : kMinCopyCount;
}

}  // namespace petal
