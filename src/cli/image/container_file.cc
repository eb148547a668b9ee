#include "cli/image/container_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/units.h"
#include "cli/image/interruption.h"

namespace petal {

ContainerFile::ContainerFile(const FileDescriptor& file, std::string name, std::string format)
    : file_(file),
      name_(std::move(name)),
      format_(std::move(format)),
      size_(std::max<off_t>(lseek(file.Get(), 0, SEEK_END), 0)) {}

bool ContainerFile::RequireRange(uint64_t offset, uint64_t length) {
  if (status_.ok() && (offset > size_ || length > size_ - offset)) {
    status_ = absl::InvalidArgumentError(
        fmt::format("{} is truncated: it has {} bytes, and as a {} image it needs {} at offset {}",
                    name_, size_, format_, length, offset));
  }
  return status_.ok();
}

bool ContainerFile::RequireValidField(bool is_valid, std::string_view field) {
  if (status_.ok() && !is_valid) {
    status_ = absl::InvalidArgumentError(fmt::format(
        "{} is not an intact {} image: its {} is missing or invalid", name_, format_, field));
  }
  return status_.ok();
}

bool ContainerFile::RequireSingleFile(bool is_single_file) {
  if (status_.ok() && !is_single_file) {
    status_ = absl::InvalidArgumentError(
        fmt::format("{} refers to another file; if you trust it, use the program that created it "
                    "to save the whole disk in one file",
                    name_));
  }
  return status_.ok();
}

std::string ContainerFile::ReadBytes(uint64_t offset, size_t length) {
  std::string bytes(length, '\0');
  status_.Update(CheckInterruption());
  if (!RequireRange(offset, length)) return bytes;
  const ssize_t count = pread(file_.Get(), bytes.data(), length, static_cast<off_t>(offset));
  if (count < 0) status_ = MakeFileError("read", name_);
  RequireValidField(count == std::ssize(bytes), "end");
  return bytes;
}

uint64_t ContainerFile::ReadInteger(uint64_t offset, size_t width, std::endian order) {
  return DecodeInteger(ReadBytes(offset, width), order);
}

void ContainerFile::VisitEntries(const Table& table, const EntryVisitor& visit) {
  const uint64_t batch_size = kMiB / table.entry_size;
  for (uint64_t first = 0; first < table.entry_count && status_.ok(); first += batch_size) {
    const uint64_t count = std::min(batch_size, table.entry_count - first);
    const std::string batch =
        ReadBytes(table.offset + first * table.entry_size, count * table.entry_size);
    for (uint64_t index = 0; index < count && status_.ok(); ++index) {
      visit(first + index,
            std::string_view(batch).substr(index * table.entry_size, table.entry_size));
    }
  }
}

uint64_t DecodeInteger(std::string_view bytes, std::endian order) {
  uint64_t value = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char byte = bytes[order == std::endian::big ? index : bytes.size() - 1 - index];
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

}  // namespace petal
