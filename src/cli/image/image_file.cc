#include "cli/image/image_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "base/units.h"

namespace petal {

uint64_t RoundUpToSectors(uint64_t size) {
  return DivideRoundingUp(size, kImageSectorSize) * kImageSectorSize;
}

Status MakeSizeChangeError(const std::filesystem::path& path) {
  return absl::FailedPreconditionError(path.string() + " changed its size during the import");
}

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

bool IsStandardOutput(const std::filesystem::path& path) {
  struct stat target {};
  struct stat output {};
  return path == "-" || (stat(path.c_str(), &target) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
                         target.st_dev == output.st_dev && target.st_ino == output.st_ino);
}

StatusOr<FileDescriptor> CreateTemporaryFile() {
  const char* directory = std::getenv("TMPDIR");
  return OpenFile(directory != nullptr ? directory : "/var/tmp", O_TMPFILE | O_RDWR);
}

}  // namespace petal
