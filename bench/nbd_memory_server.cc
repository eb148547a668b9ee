// Serves in-memory disks over NBD on one thread, to measure the NBD server and the event loop
// without a cluster. On SIGINT or SIGTERM it prints its CPU time and memory use, and exits.

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "gateway/nbd/nbd_server.h"
#include "runtime/uring/uring_network.h"
#include "support/memory_disk.h"

namespace petal {
namespace {

double GetCpuSeconds(const rusage& usage) {
  const auto convert = [](timeval time) {
    return ToSeconds(std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec));
  };
  return convert(usage.ru_utime) + convert(usage.ru_stime);
}

Status Serve(const std::string& address, int disk_count, uint64_t disk_size) {
  PETAL_ASSIGN_OR_RETURN(const std::unique_ptr<UringLoop> loop, UringLoop::Create());
  PETAL_RETURN_IF_ERROR(loop->HandleSignals({SIGINT, SIGTERM}, [&](int) { loop->Stop(); }));
  UringNetwork network(*loop);
  NbdServer server(*loop, {.allows_multi_conn = true});
  MemoryDiskDirectory directory;
  for (int index = 0; index < disk_count; ++index) {
    directory.AddDisk(*loop, fmt::format("disk-{}", index), disk_size);
  }
  server.Start(directory);
  PETAL_ASSIGN_OR_RETURN(const std::unique_ptr<Listener> listener,
                         network.Listen(address, [&](std::unique_ptr<Stream> stream) {
                           server.AddConnection(std::move(stream));
                         }));
  rusage before{};
  rusage after{};
  getrusage(RUSAGE_SELF, &before);
  loop->Run();
  getrusage(RUSAGE_SELF, &after);
  server.Stop();
  fmt::print("cpu_seconds {:.3f} peak_mib_without_disks {}\n",
             GetCpuSeconds(after) - GetCpuSeconds(before),
             (after.ru_maxrss * kKiB - disk_count * disk_size) / kMiB);
  return absl::OkStatus();
}

}  // namespace
}  // namespace petal

int main(int argc, char** argv) {
  std::string path;
  int disk_count = 8;
  uint64_t disk_size = 256 * petal::kMiB;
  CLI::App app("Serves the in-memory disks disk-0, disk-1 and so on over NBD");
  app.add_option("socket", path, "Path of the unix socket")->required();
  app.add_option("--disks", disk_count, "Number of disks")->check(CLI::PositiveNumber);
  app.add_option("--size", disk_size, "Size of each disk")->transform(CLI::AsSizeValue(false));
  CLI11_PARSE(app, argc, argv);
  const petal::Status status = petal::Serve("unix:" + path, disk_count, disk_size);
  if (!status.ok()) fmt::print(stderr, "{}\n", petal::GetMessage(status));
  return status.ok() ? 0 : 1;
}
