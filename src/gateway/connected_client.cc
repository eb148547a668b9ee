#include "gateway/connected_client.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <csignal>

#include "runtime/files.h"
#include "runtime/uring/socket.h"

namespace petal {

pb::ConnectedClient DescribeClient(const FileDescriptor& socket) {
  pb::ConnectedClient client;
  ucred peer{};
  socklen_t length = sizeof(peer);
  if (std::string host = GetPeerHost(socket); !host.empty()) {
    client.set_host(std::move(host));
  } else if (getsockopt(socket.Get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0 &&
             peer.uid != static_cast<uid_t>(-1)) {
    client.set_pid(peer.pid);
    client.set_uid(peer.uid);
  }
  return client;
}

std::optional<ProcessInfo> InspectProcess(uint32_t pid) {
  // See proc_pid_stat(5): "PID (NAME) STATE ...", where field 22 is the start time.
  constexpr size_t kStartTimeIndex = 22 - 3;
  const std::string text = ReadFile(fmt::format("/proc/{}/stat", pid)).value_or("");
  const size_t name_begin = text.find('(') + 1;
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  if (fields.size() <= kStartTimeIndex) return std::nullopt;
  return ProcessInfo{text.substr(name_begin, name_end - name_begin), fields[kStartTimeIndex],
                     fields[0] == "Z"};
}

bool HasProcessExited(uint32_t pid, const std::string& start_time) {
  if (pid == 0) return false;
  if (const auto process = InspectProcess(pid))
    return process->has_exited || (!start_time.empty() && process->start_time != start_time);
  return kill(static_cast<pid_t>(pid), 0) != 0 && errno == ESRCH;
}

bool IsDirectNbdClient(const FileDescriptor& socket) {
  const std::optional<ProcessInfo> process = InspectProcess(DescribeClient(socket).pid());
  if (!process || process->IsQemuProxy()) return false;
  // nbd-client passes its socket to the kernel.
  return process->IsQemu() || process->name == "nbd-client" || process->name == "fio";
}

}  // namespace petal
