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
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/image/image_file.h"
#include "cli/image/image_format.h"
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
        source_size_(lseek(source.Get(), 0, SEEK_END)),
        name_(std::move(name)),
        format_(std::move(format)),
        progress_("Converting " + name_) {}

  Status Convert() {
    PETAL_ASSIGN_OR_RETURN(const nlohmann::json info, QueryImage("info"));
    if (RefersToAnotherFile(info)) {
      return absl::InvalidArgumentError(
          fmt::format("{} refers to another file; if you trust it, make one file of it with "
                      "`qemu-img convert -f {} -O raw`",
                      name_, format_));
    }
    PETAL_ASSIGN_OR_RETURN(const int64_t min_size, ComputeMinFileSize(info));
    if (source_size_ < min_size) {
      return absl::InvalidArgumentError(
          fmt::format("{} is truncated: it has {} bytes, and its tables need at least {}", name_,
                      source_size_, min_size));
    }
    return RunQemuImg("convert", {"-O", "raw", GetInheritedPath(target_)}).status();
  }

 private:
  bool RefersToAnotherFile(const nlohmann::json& info) const {
    const nlohmann::json values = info.flatten();
    for (const auto& [key, value] : values.items()) {
      const bool is_path = key.ends_with("filename") || key.ends_with("/data-file");
      if (is_path && value != GetInheritedPath(source_)) return true;
    }
    return info.contains("backing-filename") || IsDifferencingVhd();
  }

  // qemu-img would read the blocks of its parent as zeros.
  bool IsDifferencingVhd() const {
    constexpr int64_t kTypeDistanceFromEnd = kImageFooterSize - 63;
    constexpr char kDifferencingType = 4;
    char type = 0;
    return format_ == "vpc" &&
           pread(source_.Get(), &type, 1, source_size_ - kTypeDistanceFromEnd) == 1 &&
           type == kDifferencingType;
  }

  // qemu-img would read the tables and the data beyond the end of the file as zeros.
  StatusOr<int64_t> ComputeMinFileSize(const nlohmann::json& info) {
    constexpr int64_t kAbsent = 0;
    PETAL_ASSIGN_OR_RETURN(const nlohmann::json check, QueryImage("check"));
    // The last cluster may be partial.
    int64_t size =
        check.value("image-end-offset", kAbsent) - info.value("cluster-size", int64_t{kMiB}) + 1;
    PETAL_ASSIGN_OR_RETURN(const nlohmann::json extents, QueryImage("map"));
    for (const nlohmann::json& extent : extents) {
      if (!extent.value("data", false) || !extent.contains("offset")) continue;
      size = std::max(size, extent.value("offset", kAbsent) + extent.value("length", kAbsent));
    }
    return size;
  }

  StatusOr<nlohmann::json> QueryImage(const std::string& command) {
    PETAL_ASSIGN_OR_RETURN(const std::string output, RunQemuImg(command, {"--output=json"}));
    return nlohmann::json::parse(output.empty() ? "{}" : output);
  }

  // Returns the standard output.
  StatusOr<std::string> RunQemuImg(const std::string& command, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"qemu-img", command, "-f", format_, GetInheritedPath(source_)});
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& each) { return each.data(); });
    const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
    const FileDescriptor errors(memfd_create("errors", MFD_CLOEXEC));
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, output.Get(), STDOUT_FILENO);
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
      return ReadFile(GetInheritedPath(output));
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
  const int64_t source_size_;
  const std::string name_;
  const std::string format_;
  ProgressPrinter progress_;
};

}  // namespace

std::vector<std::string> ListImageFormats() {
  return {"qcow2", "vmdk", "vdi", "vpc", "vhdx", "qed", "parallels"};
}

StatusOr<FileDescriptor> ConvertToRaw(const FileDescriptor& source,
                                      const std::filesystem::path& path,
                                      const std::string& format) {
  PETAL_ASSIGN_OR_RETURN(FileDescriptor target, CreateTemporaryFile());
  PETAL_RETURN_IF_ERROR(ImageConverter(source, target, path.string(), format).Convert());
  return target;
}

}  // namespace petal
