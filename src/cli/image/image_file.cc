#include "cli/image/image_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>

#include "base/units.h"
#include "cli/image/interruption.h"

namespace petal {
namespace {

std::string_view GetZeros(uint64_t max_length) {
  static const std::string zeros(kMiB, '\0');
  return std::string_view(zeros).substr(0, max_length);
}

StatusOr<FileDescriptor> DuplicateStream(int descriptor) {
  if (isatty(descriptor) == 1) {
    return absl::InvalidArgumentError("'-' is a terminal; use a pipe or a file for the image");
  }
  FileDescriptor file(dup(descriptor));
  if (file.Get() < 0) return MakeFileError("open", "-");
  return file;
}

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

Status MakeExistsError(const std::filesystem::path& path) {
  return absl::AlreadyExistsError(
      fmt::format("{} exists; choose another path, or add --overwrite", path.string()));
}

// Unlike WriteAll, it stops after a signal has cut a write short.
Status WriteInterruptibly(const FileDescriptor& file, const std::filesystem::path& path,
                          std::string_view data) {
  while (!data.empty()) {
    const ssize_t count = write(file.Get(), data.data(), data.size());
    PETAL_RETURN_IF_ERROR(CheckInterruption());
    if (count < 0) return MakeFileError("write", path);
    data.remove_prefix(count);
  }
  return absl::OkStatus();
}

}  // namespace

bool IsStandardOutput(const std::filesystem::path& path) {
  struct stat target {};
  struct stat output {};
  return path == "-" || (stat(path.c_str(), &target) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
                         target.st_dev == output.st_dev && target.st_ino == output.st_ino);
}

std::vector<std::string_view> ListNonzeroRuns(std::string_view data) {
  std::vector<std::string_view> runs;
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    const std::string_view block = data.substr(offset, kBlockSize);
    if (block == GetZeros(block.size())) continue;
    if (!runs.empty() && runs.back().end() == block.begin()) {
      runs.back() = {runs.back().begin(), block.end()};
    } else {
      runs.push_back(block);
    }
  }
  return runs;
}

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

StatusOr<std::unique_ptr<ImageWriter>> ImageWriter::Open(const std::filesystem::path& path,
                                                         uint64_t size, bool overwrite) {
  std::unique_ptr<ImageWriter> writer(new ImageWriter());
  writer->path_ = path;
  writer->size_ = size;
  writer->overwrite_ = overwrite;
  PETAL_RETURN_IF_ERROR(writer->OpenTarget());
  return writer;
}

ImageWriter::~ImageWriter() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

Status ImageWriter::OpenTarget() {
  if (path_ == "-") {
    PETAL_ASSIGN_OR_RETURN(file_, DuplicateStream(STDOUT_FILENO));
    return absl::OkStatus();
  }
  std::error_code error;
  const std::filesystem::file_status target = std::filesystem::status(path_, error);
  if ((is_regular_file(target) || is_block_file(target)) && !overwrite_) {
    return MakeExistsError(path_);
  }
  if (is_block_file(target)) return OpenDevice();
  if (exists(target) && !is_regular_file(target)) {
    PETAL_ASSIGN_OR_RETURN(file_, OpenFile(path_, O_WRONLY));
    return absl::OkStatus();
  }
  // Replaces the target of a symbolic link, not the link.
  path_ = std::filesystem::weakly_canonical(std::filesystem::absolute(path_));
  const std::filesystem::path path = fmt::format("{}.partial-{}", path_.string(), getpid());
  PETAL_ASSIGN_OR_RETURN(file_, OpenFile(path, O_WRONLY | O_CREAT | O_EXCL));
  temporary_path_ = path;
  if (ftruncate(file_.Get(), static_cast<off_t>(size_)) == 0) return absl::OkStatus();
  return MakeFileError("set the size of", path_);
}

Status ImageWriter::OpenDevice() {
  // O_EXCL fails if the device is mounted.
  PETAL_ASSIGN_OR_RETURN(file_, OpenFile(path_, O_WRONLY | O_EXCL));
  const off_t capacity = lseek(file_.Get(), 0, SEEK_END);
  if (capacity < 0 || lseek(file_.Get(), 0, SEEK_SET) < 0) return MakeFileError("seek in", path_);
  if (static_cast<uint64_t>(capacity) >= size_) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} has {} bytes and the disk has {}; use a larger device", path_.string(), capacity, size_));
}

Status ImageWriter::SkipTo(uint64_t offset) {
  if (!temporary_path_.empty()) {
    offset_ = offset;
    if (lseek(file_.Get(), static_cast<off_t>(offset), SEEK_SET) < 0) {
      return MakeFileError("seek in", path_);
    }
  }
  while (offset_ < offset) {
    const std::string_view zeros = GetZeros(offset - offset_);
    PETAL_RETURN_IF_ERROR(WriteInterruptibly(file_, path_, zeros));
    offset_ += zeros.size();
  }
  return absl::OkStatus();
}

Status ImageWriter::Write(uint64_t offset, std::string_view data) {
  PETAL_RETURN_IF_ERROR(SkipTo(offset));
  offset_ += data.size();
  return WriteInterruptibly(file_, path_, data);
}

Status ImageWriter::Finish() {
  PETAL_RETURN_IF_ERROR(SkipTo(size_));
  // A pipe cannot be synchronized.
  if (fsync(file_.Get()) != 0 && errno != EINVAL) return MakeFileError("synchronize", path_);
  return temporary_path_.empty() ? absl::OkStatus() : RenameFile();
}

Status ImageWriter::RenameFile() {
  int result = renameat2(AT_FDCWD, temporary_path_.c_str(), AT_FDCWD, path_.c_str(),
                         overwrite_ ? 0 : RENAME_NOREPLACE);
  // NFS lacks RENAME_NOREPLACE. The destructor removes the other name.
  if (result != 0 && errno == EINVAL) result = link(temporary_path_.c_str(), path_.c_str());
  if (result == 0) return SyncPath(path_.parent_path());
  return errno == EEXIST ? MakeExistsError(path_) : MakeFileError("create", path_);
}

}  // namespace petal
