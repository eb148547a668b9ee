#include "cli/image/image_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>

#include "cli/image/image_file.h"
#include "cli/image/interruption.h"

namespace petal {
namespace {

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

StatusOr<std::unique_ptr<ImageWriter>> ImageWriter::Open(const std::filesystem::path& path,
                                                         uint64_t size, bool overwrite) {
  std::unique_ptr<ImageWriter> writer(new ImageWriter());
  writer->path_ = path;
  writer->size_ = size;
  writer->overwrite_ = overwrite;
  PETAL_RETURN_IF_ERROR(writer->OpenTarget());
  return writer;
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
  PETAL_ASSIGN_OR_RETURN(StagedFile staged_file, StagedFile::Create(path_));
  staged_file_.emplace(std::move(staged_file));
  if (ftruncate(GetFile().Get(), static_cast<off_t>(size_)) == 0) return absl::OkStatus();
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
  if (staged_file_) {
    offset_ = offset;
    if (lseek(GetFile().Get(), static_cast<off_t>(offset), SEEK_SET) < 0) {
      return MakeFileError("seek in", path_);
    }
  }
  while (offset_ < offset) {
    const std::string_view zeros = GetZeros(offset - offset_);
    PETAL_RETURN_IF_ERROR(WriteInterruptibly(GetFile(), path_, zeros));
    offset_ += zeros.size();
  }
  return absl::OkStatus();
}

Status ImageWriter::Write(uint64_t offset, std::string_view data) {
  PETAL_RETURN_IF_ERROR(SkipTo(offset));
  offset_ += data.size();
  return WriteInterruptibly(GetFile(), path_, data);
}

Status ImageWriter::Finish() {
  PETAL_RETURN_IF_ERROR(SkipTo(size_));
  if (staged_file_) {
    const Status status = staged_file_->Commit(overwrite_);
    return absl::IsAlreadyExists(status) ? MakeExistsError(path_) : status;
  }
  // A pipe cannot be synchronized.
  if (fsync(file_.Get()) != 0 && errno != EINVAL) return MakeFileError("synchronize", path_);
  return absl::OkStatus();
}

}  // namespace petal
