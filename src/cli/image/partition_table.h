#pragma once

#include <cstdint>
#include <string_view>

namespace petal {

// Returns the size that a GPT, or an MBR with sectors of 512 bytes, requires; 0 if `first_bytes` of
// the image has neither.
uint64_t GetPartitionedSize(std::string_view first_bytes);

}  // namespace petal
