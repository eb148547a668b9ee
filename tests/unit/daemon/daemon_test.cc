#include "daemon/daemon.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <csignal>
#include <thread>

#include "support/uring_fixture.h"

namespace petal {
namespace {

using DaemonDeathTest = UringFixture;

// In a child process, because RunDaemon changes the handling of signals and sets an alarm.
TEST_F(DaemonDeathTest, MetricsAddressIsFreeOnceThePidFileIsUnlocked) {
  const auto run_daemon = [this] {
    const std::string path = directory.GetPath("metrics");
    std::array<int, 2> ready_pipe{};
    PETAL_CHECK(pipe(ready_pipe.data()) == 0);
    const auto is_listening = [&] {
      const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
      sockaddr_un address{.sun_family = AF_UNIX};
      path.copy(address.sun_path, sizeof(address.sun_path) - 1);
      return connect(client.Get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0;
    };
    const std::jthread stopper([&, daemon_thread = pthread_self()] {
      char byte = 0;
      PETAL_CHECK(read(ready_pipe[0], &byte, 1) == 1 && is_listening());
      pthread_kill(daemon_thread, SIGINT);
    });
    DaemonOptions options;
    options.pid_path = directory.GetPath("pid");
    options.ready_descriptor = ready_pipe[1];
    PETAL_CHECK(RunDaemon(options, {.metrics_address = "unix:" + path}).ok());
    _exit(is_listening() ? 1 : 0);
  };
  EXPECT_EXIT(run_daemon(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace petal
