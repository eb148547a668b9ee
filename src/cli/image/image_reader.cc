#include "cli/image/image_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/units.h"
#include "cli/image/image_file.h"
#include "cli/image/interruption.h"

namespace petal {
namespace {

// Fails if `first_bytes` has the magic number of a container or of a compressed file.
Status CheckIsRawImage(const std::filesystem::path& path, std::string_view first_bytes) {
  struct Format {
    std::string_view magic;
    const char* name;
    const char* converter;
  };
  constexpr std::array<Format, 6> kFormats = {{
      {"QFI\xfb", "qcow2", "qemu-img convert -O raw"},
      {"KDMV", "VMDK", "qemu-img convert -O raw"},
      {"vhdxfile", "VHDX", "qemu-img convert -O raw"},
      {"\x1f\x8b\x08", "gzip", "gzip -d"},
      {"\xfd\x37zXZ", "xz", "xz -d"},
      {"\x28\xb5\x2f\xfd", "zstd", "zstd -d"},
  }};
  for (const Format& format : kFormats) {
    if (!first_bytes.starts_with(format.magic)) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} has the {} format, not raw; convert it with `{}`, or add --raw to import "
                    "its bytes unchanged",
                    path.string(), format.name, format.converter));
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<ImageReader> ImageReader::Open(const std::filesystem::path& path, bool assume_raw) {
  ImageReader reader;
  reader.assume_raw_ = assume_raw;
  reader.path_ = path;
  PETAL_ASSIGN_OR_RETURN(reader.file_,
                         path == "-" ? DuplicateStream(STDIN_FILENO) : OpenFile(path, O_RDONLY));
  struct stat attributes {};
  if (fstat(reader.file_.Get(), &attributes) != 0) return MakeFileError("inspect", path);
  // Standard input that is partly consumed is read from its position, like a pipe.
  if ((S_ISREG(attributes.st_mode) || S_ISBLK(attributes.st_mode)) &&
      lseek(reader.file_.Get(), 0, SEEK_CUR) == 0) {
    const off_t size = lseek(reader.file_.Get(), 0, SEEK_END);
    if (size < 0) return MakeFileError("find the size of", path);
    reader.size_ = size;
  }
  return reader;
}

StatusOr<ImageReader::Chunk> ImageReader::ReadChunk(uint64_t max_length) {
  if (size_) {
    // A block device does not support SEEK_DATA.
    const off_t next = lseek(file_.Get(), static_cast<off_t>(offset_), SEEK_DATA);
    if (next >= 0) offset_ = std::max<uint64_t>(offset_, next / kBlockSize * kBlockSize);
    if (offset_ >= *size_ || (next < 0 && errno == ENXIO)) return Chunk{*size_};
    max_length = std::min(max_length, *size_ - offset_);
    if (lseek(file_.Get(), static_cast<off_t>(offset_), SEEK_SET) < 0) {
      return MakeFileError("seek in", path_);
    }
  }
  Chunk chunk{offset_, std::string(max_length, '\0')};
  size_t length = 0;
  while (length < max_length) {
    const ssize_t count = read(file_.Get(), &chunk.data[length], max_length - length);
    // A signal that ends the writer of a pipe looks like the end of the image.
    PETAL_RETURN_IF_ERROR(CheckInterruption());
    if (count < 0) return MakeFileError("read", path_);
    if (count == 0) break;
    length += count;
  }
  chunk.data.resize(length);
  if (offset_ == 0 && !assume_raw_) PETAL_RETURN_IF_ERROR(CheckIsRawImage(path_, chunk.data));
  offset_ += length;
  return chunk;
}

}  // namespace petal
