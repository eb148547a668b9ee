#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "runtime/files.h"

namespace petal {

// Reads the headers and tables of a hypervisor's image. The first error is kept; from then on every
// read returns zeros and every loop ends, so that a parser checks the status only at its end.
class ContainerFile {
 public:
  // `name` and `format` are for messages.
  ContainerFile(const FileDescriptor& file, std::string name, std::string format);

  uint64_t GetSize() const { return size_; }
  const Status& GetStatus() const { return status_; }

  // These return whether there is still no error.
  bool RequireRange(uint64_t offset, uint64_t length);
  bool RequireValidField(bool is_valid, std::string_view field);
  bool RequireSingleFile(bool is_single_file);

  // Each requires the range that it reads.
  std::string ReadBytes(uint64_t offset, size_t length);
  uint64_t ReadInteger(uint64_t offset, size_t width, std::endian order = std::endian::little);

  struct Table {
    uint64_t offset = 0;
    uint64_t entry_count = 0;
    size_t entry_size = 0;
  };
  using EntryVisitor = std::function<void(uint64_t index, std::string_view entry)>;
  void VisitEntries(const Table& table, const EntryVisitor& visit);

 private:
  const FileDescriptor& file_;
  const std::string name_;
  const std::string format_;
  const uint64_t size_;
  Status status_;
};

// `bytes` has at most 8 bytes.
uint64_t DecodeInteger(std::string_view bytes, std::endian order = std::endian::little);

}  // namespace petal
