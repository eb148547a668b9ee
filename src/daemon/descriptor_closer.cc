#include "daemon/descriptor_closer.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <thread>
#include <vector>

#include "base/units.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {
namespace {

constexpr size_t kStackBytes = 256 * kKiB;
constexpr int kParentExitSignal = SIGPWR;

// Runs in the child, with every signal blocked.
int CloseDescriptorsAfterParent(void* parent_pid) {
  const pid_t parent = *static_cast<pid_t*>(parent_pid);
  prctl(PR_SET_PDEATHSIG, kParentExitSignal);
  prctl(PR_SET_NAME, "petal-closer");
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kParentExitSignal);
  siginfo_t information{};
  while (getppid() == parent && information.si_pid != parent) sigwaitinfo(&signals, &information);
  return close_range(0, ~0U, 0);
}

void RunChild() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::vector<std::byte> stack(kStackBytes);
  pid_t parent = getpid();
  const pid_t child = clone(CloseDescriptorsAfterParent, stack.data() + stack.size(),
                            CLONE_VM | CLONE_FILES | SIGCHLD, &parent);
  if (child < 0) {
    return spdlog::error("cannot start the process that unlocks the devices after an exit: {}",
                         DescribeErrno(errno));
  }
  // The child uses `stack`, and this thread's thread-local storage, which pause() would change.
  while (true) syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0);
}

}  // namespace

void StartDescriptorCloser() {
  static std::once_flag is_started;
  std::call_once(is_started, [] { std::thread(RunChild).detach(); });
}

}  // namespace petal
