#include "cli/image/image_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/units.h"
#include "cli/image/image_conversion.h"
#include "cli/image/image_file.h"
#include "cli/image/image_format.h"
#include "cli/image/interruption.h"
#include "cli/image/partition_table.h"
#include "cli/image/volume_size.h"

namespace petal {

StatusOr<ImageReader> ImageReader::Open(const std::filesystem::path& path, bool assume_raw,
                                        bool has_expected_size) {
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
    if (!assume_raw && *reader.size_ >= kImageFooterSize) {
      std::string footer(kImageFooterSize, '\0');
      if (pread(reader.file_.Get(), footer.data(), footer.size(), size - std::ssize(footer)) < 0) {
        return MakeFileError("read", path);
      }
      PETAL_RETURN_IF_ERROR(CheckRawFooter(path, footer));
    }
  }
  reader.has_expected_size_ = has_expected_size;
  reader.has_size_of_partition_table_ = !reader.size_ && !has_expected_size;
  return reader;
}

Status ImageReader::ConvertFrom(const std::string& format) {
  if (!size_) {
    return absl::InvalidArgumentError("--format needs a file or a block device, not a pipe");
  }
  PETAL_ASSIGN_OR_RETURN(file_, ConvertToRaw(file_, path_, format));
  size_ = lseek(file_.Get(), 0, SEEK_END);
  if (size_ == 0) return absl::InvalidArgumentError(fmt::format("{} is empty", path_.string()));
  return absl::OkStatus();
}

// `data` is at offset_, and empty at the end.
Status ImageReader::CheckFormat(std::string_view data) {
  if (offset_ == 0) PETAL_RETURN_IF_ERROR(CheckRawHeader(path_, data));
  if (size_) return has_expected_size_ ? absl::OkStatus() : CheckRawSize(path_, *size_);
  footer_ += data.substr(data.size() - std::min(data.size(), kImageFooterSize));
  footer_.erase(0, footer_.size() - std::min(footer_.size(), kImageFooterSize));
  return data.empty() ? CheckRawFooter(path_, footer_) : absl::OkStatus();
}

StatusOr<ImageReader::Chunk> ImageReader::EndImage(uint64_t size) const {
  if (size_ && (size != *size_ || lseek(file_.Get(), 0, SEEK_END) != static_cast<off_t>(size))) {
    return MakeSizeChangeError(path_);
  }
  if (size >= min_size_) return Chunk{size};
  return absl::InvalidArgumentError(
      fmt::format("{} is truncated: it has {} bytes, and its {} needs {}; add {} "
                  "to import it anyway",
                  path_.string(), size, min_size_source_, min_size_,
                  size_ ? "--raw" : "--raw and --expected-size"));
}

StatusOr<ImageReader::Chunk> ImageReader::ReadChunk(uint64_t max_length) {
  if (size_) {
    // A block device does not support SEEK_DATA. A superblock can follow a hole in the first chunk.
    const off_t next =
        offset_ == 0 ? 0 : lseek(file_.Get(), static_cast<off_t>(offset_), SEEK_DATA);
    if (next >= 0) offset_ = std::max<uint64_t>(offset_, next / kBlockSize * kBlockSize);
    if (offset_ >= *size_ || (next < 0 && errno == ENXIO)) return EndImage(*size_);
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
  if (!assume_raw_) PETAL_RETURN_IF_ERROR(CheckFormat(chunk.data));
  if (length == 0) return EndImage(offset_);
  if (offset_ == 0 && (!assume_raw_ || has_size_of_partition_table_)) {
    min_size_ = GetPartitionedSize(chunk.data);
    if (min_size_ == 0 && !has_size_of_partition_table_) {
      min_size_ = GetVolumeSize(chunk.data);
      min_size_source_ = "superblock";
    }
    if (size_ && *size_ < min_size_) return EndImage(*size_);
  }
  offset_ += length;
  if (has_size_of_partition_table_ && offset_ > min_size_) {
    return absl::InvalidArgumentError(
        fmt::format("{} is a pipe whose size no partition table gives, so an early end would go "
                    "unnoticed; add --expected-size",
                    path_.string()));
  }
  return chunk;
}

}  // namespace petal
