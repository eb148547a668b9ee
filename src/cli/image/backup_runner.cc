#include "cli/image/backup_runner.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <random>
#include <thread>

#include "cli/image/interruption.h"
#include "cli/progress.h"
#include "runtime/tls/tls_network.h"

namespace petal {

std::string MakeTemporaryName(const char* prefix) {
  return fmt::format("{}-{:08x}", prefix, std::random_device()());
}

Status BackupRunner::RunLoop(const std::string& disk, const Command& command) {
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global_.LoadCluster());
  PETAL_ASSIGN_OR_RETURN(const auto loop, UringLoop::Create());
  loop_ = loop.get();
  TlsNetwork network(*loop, cluster.tls);
  ProgressPrinter progress(title_);
  BackupSession session(
      *loop, network,
      {.gateway = {.cluster = cluster, .name = gateway_name_},
       .timeout = global_.timeout,
       .request_timeout = global_.is_timeout_explicit ? global_.timeout : Duration::max(),
       .check_interruption = CheckInterruption,
       .on_progress = std::bind_front(&ProgressPrinter::PrintBytes, &progress)},
      disk);
  Status status = loop->RunTask(command(session));
  if (const Status detached = loop->RunTask(session.DetachAll()); !detached.ok())
    std::fputs(fmt::format("petal: cannot clean up: {}\n", GetMessage(detached)).c_str(), stderr);
  // The loop must outlive the last call of PostFromAnyThread.
  const std::scoped_lock lock(mutex_);
  return status;
}

Status BackupRunner::RunCommand(const std::string& disk, const Command& command) {
  spdlog::set_level(spdlog::level::off);
  CatchInterruptions();
  Status status;
  std::thread thread([&] {
    BlockSignalsOfThread();
    status = RunLoop(disk, command);
    const std::scoped_lock lock(mutex_);
    is_finished_ = true;
    changed_.notify_one();
  });
  for (std::unique_lock lock(mutex_); !is_finished_;) {
    pending_call_ ? std::exchange(pending_call_, nullptr)() : changed_.wait(lock);
  }
  thread.join();
  return status;
}

Task<Status> BackupRunner::RunBlockingCall(std::function<Status()> call) {
  Future<Status> result(*loop_);
  {
    const std::scoped_lock lock(mutex_);
    pending_call_ = [this, &call, deliver = result.GetSetter()] {
      loop_->PostFromAnyThread([deliver, status = call()] { deliver(status); });
    };
  }
  changed_.notify_one();
  co_return co_await result;
}

}  // namespace petal
