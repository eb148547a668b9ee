#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Returns "cannot OPERATION PATH: REASON" for errno, with the status code that matches it.
Status MakeFileError(std::string_view operation, const std::filesystem::path& path);

// Calls open(2) with O_CLOEXEC. A new file is readable by its owner only.
StatusOr<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags);

// Returns the rest of the content of `file`. `path` is for error messages.
StatusOr<std::string> ReadToEnd(const FileDescriptor& file, const std::filesystem::path& path);
StatusOr<std::string> ReadFile(const std::filesystem::path& path);

Status WriteAll(const FileDescriptor& file, const std::filesystem::path& path,
                std::string_view content);

// Makes the content of a file, or the entries of a directory, durable.
Status SyncPath(const std::filesystem::path& path);

// Replaces the file atomically and durably, by one that only its owner can read.
Status WriteFile(const std::filesystem::path& path, std::string_view content);

// Durably creates `path` and its missing parents, accessible to their owner only.
Status CreateDirectories(const std::filesystem::path& path);

// Raises RLIMIT_NOFILE to its hard limit.
void RaiseOpenFileLimit();

}  // namespace petal
