#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "runtime/files.h"

namespace petal {

// Reads a raw image in ascending order.
class ImageReader {
 public:
  struct Chunk {
    uint64_t offset = 0;
    std::string data;
  };

  // Without `assume_raw`, ReadChunk fails for a known format that is not raw, such as qcow2, and
  // for an image that is shorter than its partition table or superblock says. Unless the caller
  // checks the size itself, a pipe must have a partition table, and exactly the size that the table
  // gives, and a file without `assume_raw` must consist of whole sectors.
  static StatusOr<ImageReader> Open(const std::filesystem::path& path, bool assume_raw,
                                    bool has_expected_size);

  // Continues with the content of the container, which has `format`. Call it before ReadChunk.
  Status ConvertFrom(const std::string& format);

  // Unknown for a pipe.
  std::optional<uint64_t> GetSize() const { return size_; }

  // Skips holes. At the end of the image, the data is empty and the offset is the image's size.
  StatusOr<Chunk> ReadChunk(uint64_t max_length);

 private:
  Status CheckFormat(std::string_view data);
  StatusOr<Chunk> EndImage(uint64_t size) const;

  std::filesystem::path path_;
  FileDescriptor file_;
  bool assume_raw_ = false;
  bool has_expected_size_ = false;
  bool has_size_of_partition_table_ = false;
  std::optional<uint64_t> size_;
  uint64_t min_size_ = 0;
  const char* min_size_source_ = "partition table";
  uint64_t offset_ = 0;
  // The last kImageFooterSize bytes that a pipe has delivered.
  std::string footer_;
};

}  // namespace petal
