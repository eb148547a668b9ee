#pragma once

#include <cstdint>
#include <string_view>

namespace petal {

// Returns the size that the superblock of a file system or LVM volume states; 0 if `first_bytes` of
// the image has none of a known format.
uint64_t GetVolumeSize(std::string_view first_bytes);

}  // namespace petal
