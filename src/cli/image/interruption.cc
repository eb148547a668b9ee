#include "cli/image/interruption.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

namespace petal {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void CatchInterruptions() {
  struct sigaction action {};
  // A signal that arrives before a system call blocks does not interrupt it, so SIGALRM repeats it.
  action.sa_handler = [](int) {
    is_interrupted = true;
    alarm(1);
  };
  sigaction(SIGALRM, &action, nullptr);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    // A signal that the caller ignores, as nohup does, stays ignored.
    struct sigaction old_action {};
    sigaction(signal_number, nullptr, &old_action);
    if (old_action.sa_handler != SIG_IGN) sigaction(signal_number, &action, nullptr);
  }
  std::signal(SIGPIPE, SIG_IGN);
}

void BlockSignalsOfThread() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Status CheckInterruption() {
  return is_interrupted ? absl::CancelledError("interrupted by a signal") : absl::OkStatus();
}

}  // namespace petal
