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

StatusOr<ProcessInfo> InspectProcess(uint32_t pid) {
  if (pid == 0) return absl::NotFoundError("the pid is 0");
  // See proc_pid_stat(5): "PID (NAME) STATE ...", where field 22 is the start time.
  constexpr size_t kStartTimeIndex = 22 - 3;
  PETAL_ASSIGN_OR_RETURN(const std::string text, ReadFile(fmt::format("/proc/{}/stat", pid)));
  const size_t name_begin = text.find('(') + 1;
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return absl::InternalError("the process has no name");
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  if (fields.size() <= kStartTimeIndex) return absl::InternalError("the process has no start time");
  return ProcessInfo{text.substr(name_begin, name_end - name_begin), fields[kStartTimeIndex],
                     fields[0] == "Z"};
}

bool HasProcessExited(uint32_t pid, const std::string& start_time) {
  if (pid == 0) return false;
  if (const auto process = InspectProcess(pid); process.ok())
    return process->has_exited || (!start_time.empty() && process->start_time != start_time);
  return kill(static_cast<pid_t>(pid), 0) != 0 && errno == ESRCH;
}

bool IsDirectNbdClient(const FileDescriptor& socket) {
  const StatusOr<ProcessInfo> process = InspectProcess(DescribeClient(socket).pid());
  if (!process.ok() || process->IsQemuProxy()) return false;
  // nbd-client passes its socket to the kernel.
  return process->IsQemu() || process->name == "nbd-client" || process->name == "fio";
}

}  // namespace petal
