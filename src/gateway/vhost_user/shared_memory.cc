#include "gateway/vhost_user/shared_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/units.h"
#include "runtime/files.h"

namespace petal::vhost_user {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): for the signal handler.
thread_local SharedMemory* first_mapping = nullptr;
struct sigaction previous_action;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

StatusOr<FileDescriptor> SharedMemory::CreateFile(uint64_t size) {
  FileDescriptor file(memfd_create("petal", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.IsOpen() || ftruncate(file.Get(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.Get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    return MakeFileError("create", "shared memory");
  }
  return file;
}

StatusOr<std::unique_ptr<SharedMemory>> SharedMemory::Map(const FileDescriptor& file,
                                                          uint64_t offset, uint64_t size) {
  struct stat attributes {};
  if (fstat(file.Get(), &attributes) != 0) return MakeFileError("inspect", "shared memory");
  const uint64_t file_size = S_ISREG(attributes.st_mode) ? attributes.st_size : 0;
  if (size == 0 || offset > file_size || size > file_size - offset) {
    return absl::InvalidArgumentError(
        fmt::format("offset {} and size {} are invalid for shared memory of {} bytes", offset, size,
                    file_size));
  }
  // hugetlbfs reports its page size as the block size.
  const uint64_t page_size = std::max<uint64_t>(attributes.st_blksize, getpagesize());
  const uint64_t padding = offset % page_size;
  const uint64_t mapping_size = DivideRoundingUp(padding + size, page_size) * page_size;
  FileDescriptor duplicate(fcntl(file.Get(), F_DUPFD_CLOEXEC, 0));
  if (!duplicate.IsOpen()) return MakeFileError("keep", "shared memory");
  void* address = mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                       file.Get(), static_cast<off_t>(offset - padding));
  if (address == MAP_FAILED) return MakeFileError("map", "shared memory");
  madvise(address, mapping_size, MADV_DONTDUMP);
  const MutableByteSpan mapping(static_cast<uint8_t*>(address), mapping_size);
  return std::unique_ptr<SharedMemory>(
      new SharedMemory(std::move(duplicate), mapping, mapping.subspan(padding, size)));
}

SharedMemory::SharedMemory(FileDescriptor file, MutableByteSpan mapping, MutableByteSpan bytes)
    : file_(std::move(file)),
      mapping_(mapping),
      bytes_(bytes),
      next_(std::exchange(first_mapping, this)) {
  static std::once_flag is_handler_installed;
  std::call_once(is_handler_installed, [] {
    struct sigaction action {};
    action.sa_sigaction = HandleBusError;
    action.sa_flags = SA_SIGINFO;
    PETAL_CHECK(sigaction(SIGBUS, &action, &previous_action) == 0);
  });
}

SharedMemory::~SharedMemory() {
  SharedMemory** link = &first_mapping;
  while (*link != this) link = &(*link)->next_;
  *link = next_;
  munmap(mapping_.data(), mapping_.size());
}

void SharedMemory::HandleBusError(int signal_number, siginfo_t* information, void* /*context*/) {
  const auto address = reinterpret_cast<uintptr_t>(information->si_addr);
  for (SharedMemory* memory = first_mapping; memory != nullptr; memory = memory->next_) {
    const MutableByteSpan mapping = memory->mapping_;
    if (address - reinterpret_cast<uintptr_t>(mapping.data()) >= mapping.size()) continue;
    memory->has_faulted_ = 1;
    if (mmap(mapping.data(), mapping.size(), PROT_READ | PROT_WRITE,
             MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED) {
      return;
    }
  }
  sigaction(signal_number, &previous_action, nullptr);
  static_cast<void>(raise(signal_number));
}

}  // namespace petal::vhost_user
