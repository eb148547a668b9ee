#pragma once

#include <cstdint>
#include <filesystem>

namespace petal {

// Returns the bytes of memory that this process may use: the machine's, or the lowest `memory.max`
// of its cgroup and that group's ancestors. /proc and /sys are looked up below `root`.
uint64_t GetMemoryLimit(const std::filesystem::path& root = "/");

}  // namespace petal
