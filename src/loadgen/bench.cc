#include "loadgen/bench.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>
#include <thread>
#include <vector>

#include "loadgen/run_control.h"
#include "loadgen/worker.h"
#include "runtime/tls/tls_network.h"
#include "runtime/uring/uring_loop.h"
#include "runtime/workers/stream_balancer.h"

namespace petal::bench {
namespace {

Measurements RunThread(const BenchOptions& options, RunControl& control, uint32_t thread_index) {
  const StatusOr<std::unique_ptr<UringLoop>> result = UringLoop::Create();
  if (!result.ok()) {
    control.Abort(Time());
    return {.failures = {.messages = {GetMessage(result.status())}}};
  }
  UringLoop& loop = **result;
  // Without a cluster, the run uses only NBD URIs and has no credential.
  TlsNetwork network(loop, options.target.cluster.tls,
                     StreamBalancer::ChooseWorkerCount(options.thread_count));
  return loop.RunTask(
      RunWorker(loop, options, control, thread_index, CreateDiskSet(loop, network, options)));
}

}  // namespace

StatusOr<Measurements> RunBenchmark(const BenchOptions& options) {
  // The client library logs every attachment, by default to where the report goes.
  spdlog::set_level(spdlog::level::warn);
  RunControl control(
      options, [] { return std::chrono::system_clock::now().time_since_epoch(); },
      [](const std::string& line) { fmt::print(stderr, "petal bench: {}\n", line); });
  PETAL_ASSIGN_OR_RETURN(const std::unique_ptr<UringLoop> loop, UringLoop::Create());
  int signal_count = 0;
  PETAL_RETURN_IF_ERROR(loop->HandleSignals({SIGINT, SIGTERM}, [&](int) {
    if (++signal_count == 3) std::_Exit(EXIT_FAILURE);
    control.Interrupt(loop->GetTime());
  }));

  std::vector<Measurements> results(options.thread_count);
  uint32_t running_count = options.thread_count;
  std::vector<std::jthread> threads;
  threads.reserve(options.thread_count);
  for (uint32_t index = 0; index < options.thread_count; ++index) {
    threads.emplace_back([&, index] {
      results[index] = RunThread(options, control, index);
      loop->PostFromAnyThread([&] {
        if (--running_count == 0) loop->Stop();
      });
    });
  }
  loop->Run();
  threads.clear();

  Measurements merged;
  for (Measurements& result : results) merged.Merge(std::move(result));
  if (control.IsAborted() && merged.failures.messages.empty()) {
    merged.failures.AddMessage("interrupted before the disks were read back");
  }
  return merged;
}

}  // namespace petal::bench
