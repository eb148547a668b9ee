#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "runtime/files.h"

namespace petal {

// What ImageReader and ImageWriter share. A raw disk image is a file, a block device or a pipe. The
// path "-" is standard input or output.

inline constexpr uint64_t kImageSectorSize = 512;

uint64_t RoundUpToSectors(uint64_t size);

Status MakeSizeChangeError(const std::filesystem::path& path);

// Opens the path "-". Fails for a terminal.
StatusOr<FileDescriptor> DuplicateStream(int descriptor);

// Returns `max_length` zeros, but at most 1 MiB.
std::string_view GetZeros(uint64_t max_length);

// Whether `path` is "-", or another name for the file or pipe of standard output.
bool IsStandardOutput(const std::filesystem::path& path);

// Opens an unnamed file in $TMPDIR or /var/tmp.
StatusOr<FileDescriptor> CreateTemporaryFile();

}  // namespace petal
