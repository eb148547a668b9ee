#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/status.h"

// What the first bytes of an image say about it.
namespace petal {

// Fails if `first_bytes` has the magic number of a container, an archive or a compressed file.
Status CheckIsRawImage(const std::filesystem::path& path, std::string_view first_bytes);

// Returns the size that a GPT or MBR with sectors of 512 bytes requires; 0 if there is neither.
uint64_t GetPartitionedSize(std::string_view first_bytes);

}  // namespace petal
