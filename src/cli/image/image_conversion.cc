#include "cli/image/image_conversion.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "cli/image/container_layout.h"
#include "cli/image/image_file.h"
#include "cli/image/interruption.h"
#include "cli/progress.h"

namespace petal {
namespace {

constexpr int kLeakedClustersExitCode = 3;
constexpr int kUnsupportedCheckExitCode = 63;

// qemu-img inherits its files, because it takes a name such as "nbd:host" for a protocol.
std::string GetInheritedPath(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.Get());
}

class ImageConverter {
 public:
  ImageConverter(const FileDescriptor& source, const FileDescriptor& target, std::string name,
                 std::string format)
      : source_(source),
        target_(target),
        name_(std::move(name)),
        format_(std::move(format)),
        progress_("Converting " + name_) {}

  Status Convert() {
    const off_t source_size = lseek(source_.Get(), 0, SEEK_END);
    PETAL_ASSIGN_OR_RETURN(const ContainerLayout layout,
                           VerifyContainerLayout(source_, name_, format_));
    const std::string options = FormatSourceOptions(layout);
    PETAL_RETURN_IF_ERROR(RunQemuImg("check", {options}));
    PETAL_RETURN_IF_ERROR(RunQemuImg("convert", {options, "-O", "raw", GetInheritedPath(target_)}));
    if (lseek(source_.Get(), 0, SEEK_END) != source_size) return MakeSizeChangeError(name_);
    const uint64_t size = lseek(target_.Get(), 0, SEEK_END);
    if (size == RoundUpToSectors(layout.disk_size)) return absl::OkStatus();
    return absl::InvalidArgumentError(
        fmt::format("cannot convert {}: its disk has {} bytes, but qemu-img has produced {}", name_,
                    layout.disk_size, size));
  }

 private:
  std::string FormatSourceOptions(const ContainerLayout& layout) const {
    const std::string file = "file.filename=" + GetInheritedPath(source_);
    if (layout.is_flat) return fmt::format("driver=raw,size={},{}", layout.disk_size, file);
    // By default, qemu-img takes the smaller size of the CHS geometry for some creators of a VHD.
    return fmt::format("driver={},{}{}", format_, file,
                       format_ == "vpc" ? ",force_size_calc=current_size" : "");
  }

  Status RunQemuImg(const std::string& command, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"qemu-img", command, "--image-opts"});
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& each) { return each.data(); });
    const FileDescriptor errors(memfd_create("errors", MFD_CLOEXEC));
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
    posix_spawn_file_actions_adddup2(&actions, errors.Get(), STDERR_FILENO);
    for (const int descriptor : {source_.Get(), target_.Get()}) {
      posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
    }
    pid_t pid = 0;
    const int error = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
    if (error != 0) {
      return absl::FailedPreconditionError(fmt::format(
          "--format cannot run qemu-img: {}; install qemu-utils", std::strerror(error)));
    }
    const int exit_code = WaitForExit(pid);
    PETAL_RETURN_IF_ERROR(CheckInterruption());
    if (exit_code == 0 || (command == "check" && (exit_code == kLeakedClustersExitCode ||
                                                  exit_code == kUnsupportedCheckExitCode))) {
      return absl::OkStatus();
    }
    PETAL_ASSIGN_OR_RETURN(const std::string message, ReadFile(GetInheritedPath(errors)));
    return absl::InvalidArgumentError(
        fmt::format("cannot convert {}, which must be an intact {} image in one file: {}", name_,
                    format_, message.substr(0, message.find('\n'))));
  }

  // Returns -1 if a signal ended the process.
  int WaitForExit(pid_t pid) {
    int status = -1;
    while (waitpid(pid, &status, WNOHANG) == 0) {
      if (!CheckInterruption().ok()) kill(pid, SIGKILL);
      if (struct stat attributes{}; progress_.IsDue() && fstat(target_.Get(), &attributes) == 0) {
        progress_.PrintBytes(attributes.st_blocks * S_BLKSIZE, 0);
      }
      std::this_thread::sleep_for(2ms);
    }
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  const FileDescriptor& source_;
  const FileDescriptor& target_;
  const std::string name_;
  const std::string format_;
  ProgressPrinter progress_;
};

}  // namespace

StatusOr<FileDescriptor> ConvertToRaw(const FileDescriptor& source,
                                      const std::filesystem::path& path,
                                      const std::string& format) {
  PETAL_ASSIGN_OR_RETURN(FileDescriptor target, CreateTemporaryFile());
  PETAL_RETURN_IF_ERROR(ImageConverter(source, target, path.string(), format).Convert());
  return target;
}

}  // namespace petal
