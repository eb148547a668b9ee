#include "daemon/process_handle.h"

#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <string>

#include "runtime/files.h"

namespace petal {

bool WaitUntilReadable(const FileDescriptor& file, Time deadline) {
  pollfd request = {.fd = file.Get(), .events = POLLIN};
  do {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(
        std::clamp<Duration>(deadline - std::chrono::steady_clock::now(), 0s, 1h));
    if (poll(&request, 1, static_cast<int>(remaining.count())) > 0) return true;
  } while (std::chrono::steady_clock::now() < deadline);
  return false;
}

StatusOr<ProcessHandle> ProcessHandle::Open(pid_t pid) {
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (pidfd.IsOpen()) return ProcessHandle(std::move(pidfd));
  if (errno == ESRCH) return absl::NotFoundError("the process has exited");
  return MakeFileError("open process", std::to_string(pid));
}

void ProcessHandle::SendSignal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, pidfd_.Get(), signal_number, nullptr, 0);
}

}  // namespace petal
