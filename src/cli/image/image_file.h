#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/files.h"

namespace petal {

// Raw disk images in files, block devices and pipes. The path "-" is standard input or output.

// Whether `path` is "-", or another name for the file or pipe of standard output.
bool IsStandardOutput(const std::filesystem::path& path);

// Returns the runs of blocks of `data` that hold a non-zero byte.
std::vector<std::string_view> ListNonzeroRuns(std::string_view data);

class ImageReader {
 public:
  struct Chunk {
    uint64_t offset = 0;
    std::string data;
  };

  // Without `assume_raw`, ReadChunk fails for a known format that is not raw, such as qcow2.
  static StatusOr<ImageReader> Open(const std::filesystem::path& path, bool assume_raw);

  // Unknown for a pipe.
  std::optional<uint64_t> GetSize() const { return size_; }

  // Skips holes. At the end of the image, the data is empty and the offset is the image's size.
  StatusOr<Chunk> ReadChunk(uint64_t max_length);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  bool assume_raw_ = false;
  std::optional<uint64_t> size_;
  uint64_t offset_ = 0;
};

// Writes an image in ascending order. A regular file is sparse, and appears only in Finish.
class ImageWriter {
 public:
  // Without `overwrite`, it refuses an existing file and any block device.
  static StatusOr<std::unique_ptr<ImageWriter>> Open(const std::filesystem::path& path,
                                                     uint64_t size, bool overwrite);
  ~ImageWriter();

  // The bytes between the previous write and `offset` are zeros.
  Status Write(uint64_t offset, std::string_view data);
  // Completes the image and makes it durable.
  Status Finish();

 private:
  ImageWriter() = default;
  Status OpenTarget();
  Status OpenDevice();
  Status SkipTo(uint64_t offset);
  Status RenameFile();

  std::filesystem::path path_;
  // Empty unless the target is a regular file.
  std::filesystem::path temporary_path_;
  FileDescriptor file_;
  uint64_t size_ = 0;
  bool overwrite_ = false;
  uint64_t offset_ = 0;
};

}  // namespace petal
