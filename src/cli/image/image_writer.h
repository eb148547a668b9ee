#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>

#include "runtime/staged_file.h"

namespace petal {

// Writes an image in ascending order. A regular file is sparse, and appears only in Finish.
class ImageWriter {
 public:
  // Without `overwrite`, it refuses an existing file and any block device.
  static StatusOr<std::unique_ptr<ImageWriter>> Open(const std::filesystem::path& path,
                                                     uint64_t size, bool overwrite);

  // The bytes between the previous write and `offset` are zeros.
  Status Write(uint64_t offset, std::string_view data);
  // Completes the image and makes it durable.
  Status Finish();

 private:
  ImageWriter() = default;
  Status OpenTarget();
  Status OpenDevice();
  Status SkipTo(uint64_t offset);
  const FileDescriptor& GetFile() const {
    return staged_file_ ? staged_file_->GetDescriptor() : file_;
  }

  std::filesystem::path path_;
  // The first for a regular file, and the second for any other target.
  std::optional<StagedFile> staged_file_;
  FileDescriptor file_;
  uint64_t size_ = 0;
  bool overwrite_ = false;
  uint64_t offset_ = 0;
};

}  // namespace petal
