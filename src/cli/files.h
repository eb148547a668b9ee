#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace petal {

// Owns a file descriptor. A negative one is not closed.
class ScopedFile {
 public:
  explicit ScopedFile(int descriptor = -1) : descriptor_(descriptor) {}
  ScopedFile(ScopedFile&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ScopedFile& operator=(ScopedFile&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~ScopedFile();

  int GetDescriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

// Returns "cannot OPERATION PATH: REASON" for errno, with the status code that matches it.
Status MakeFileError(std::string_view operation, const std::filesystem::path& path);

// Calls open(2) with O_CLOEXEC. A new file is readable by its owner only.
StatusOr<ScopedFile> OpenFile(const std::filesystem::path& path, int flags);

// Returns the rest of the content of `file`. `path` is for error messages.
StatusOr<std::string> ReadToEnd(const ScopedFile& file, const std::filesystem::path& path);
StatusOr<std::string> ReadFile(const std::filesystem::path& path);

// Replaces the file atomically, but not durably.
Status WriteFile(const std::filesystem::path& path, std::string_view content);

// Creates `path` and its missing parents, accessible to their owner only.
Status CreateDirectories(const std::filesystem::path& path);

}  // namespace petal
