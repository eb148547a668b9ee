#include "cli/local/process.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <vector>

#include "daemon/pid_file.h"

namespace petal {
namespace {

constexpr int kReadyDescriptor = 3;

StatusOr<std::string> ReadLastLine(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  // This fails for a shorter file, which is then read from its start.
  lseek(file.Get(), -16 * static_cast<off_t>(kKiB), SEEK_END);
  PETAL_ASSIGN_OR_RETURN(std::string text, ReadToEnd(file, path));
  absl::StripTrailingAsciiWhitespace(&text);
  return text.substr(text.rfind('\n') + 1);
}

// Returns 0 or an errno value.
int SpawnDetached(std::vector<std::string> arguments, const FileDescriptor& log,
                  const FileDescriptor& ready_pipe) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, log.Get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.Get(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, ready_pipe.Get(), kReadyDescriptor);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, kReadyDescriptor + 1);

  // A shell starts background commands with SIGINT ignored; the daemon must not inherit that.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  const int error =
      posix_spawn(nullptr, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

StatusOr<std::optional<NodeProcess>> NodeProcess::Find(const LocalNode& node) {
  while (true) {
    PETAL_ASSIGN_OR_RETURN(const pid_t pid, FindPidFileHolder(node.GetPidPath()));
    if (pid == 0) return std::nullopt;
    StatusOr<ProcessHandle> handle = Open(pid);
    if (!absl::IsNotFound(handle.status())) PETAL_RETURN_IF_ERROR(handle.status());
    // The pidfd refers to the holder only if the same id still holds the lock.
    PETAL_ASSIGN_OR_RETURN(const pid_t holder, FindPidFileHolder(node.GetPidPath()));
    if (holder == pid && handle.ok()) return NodeProcess(pid, *std::move(handle));
  }
}

bool NodeProcess::IsKilled() const {
  constexpr std::string_view kField = "\nShdPnd:";
  const std::string status = ReadFile(fmt::format("/proc/{}/status", pid_)).value_or("");
  const size_t offset = status.find(kField);
  if (offset == std::string::npos) return WaitForExit(Time());
  const uint64_t pending_signals = std::strtoull(&status[offset + kField.size()], nullptr, 16);
  return (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

StatusOr<FileDescriptor> SpawnDaemon(const LocalNode& node, bool takes_over) {
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor log,
                         OpenFile(node.GetLogPath(), O_WRONLY | O_CREAT | O_APPEND));
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return MakeFileError("create a pipe for", node.GetName());
  }
  FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<std::string> arguments = {
      executable,      GetRoleName(node.role),
      "--config",      GetClusterConfigPath(node.cluster_directory),
      "--node-config", node.GetConfigPath(),
      "--pid-file",    node.GetPidPath(),
      "--ready-fd",    std::to_string(kReadyDescriptor)};
  if (takes_over) arguments.emplace_back("--take-over");
  errno = SpawnDetached(std::move(arguments), log, write_end);
  if (errno != 0) return MakeFileError("execute", executable);
  return read_end;
}

Status WaitUntilReady(const LocalNode& node, const FileDescriptor& ready_pipe, Time deadline) {
  const std::string log_path = node.GetLogPath();
  if (!WaitUntilReadable(ready_pipe, deadline)) {
    return absl::DeadlineExceededError(fmt::format(
        "{} is still starting; see {}, or use a longer --timeout", node.GetName(), log_path));
  }
  char byte = 0;
  if (read(ready_pipe.Get(), &byte, 1) == 1) return absl::OkStatus();

  // The pipe closed because the process exited.
  constexpr std::string_view kErrorPrefix = "petal: ";
  PETAL_ASSIGN_OR_RETURN(const std::string line, ReadLastLine(log_path));
  if (!line.starts_with(kErrorPrefix)) {
    return absl::InternalError(
        fmt::format("{} crashed while starting; see {}", node.GetName(), log_path));
  }
  return absl::FailedPreconditionError(
      fmt::format("{}: {}", node.GetName(), line.substr(kErrorPrefix.size())));
}

}  // namespace petal
