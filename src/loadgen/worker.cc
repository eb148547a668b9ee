#include "loadgen/worker.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "loadgen/load_generator.h"
#include "loadgen/parallel.h"
#include "loadgen/verified_io.h"
#include "runtime/clock.h"
#include "runtime/future.h"

namespace petal::bench {
namespace {

constexpr uint64_t kAdminConcurrency = 32;
constexpr uint64_t kSweepRequestBytes = 256 * kKiB;
// A request is overdue after this time, and the warning is repeated at this interval.
constexpr Duration kOverdueTime = 5s;

class Worker {
 public:
  Worker(EventLoop& loop, const BenchOptions& options, RunControl& control, uint32_t thread_index,
         std::unique_ptr<DiskSet> disk_set)
      : loop_(loop),
        options_(options),
        control_(control),
        io_(measurements_.failures),
        disk_set_(std::move(disk_set)) {
    for (uint32_t i = thread_index; i < options.target.disk_count; i += options.thread_count) {
      run_indices_.push_back(i);
    }
  }

  Task<Measurements> Run();

 private:
  Task<Status> OpenDisks();
  Task<Status> OpenDisk(uint32_t run_index, Disk*& disk);
  Task<> RunPhasesUntilAborted();
  Task<> RunPhases();
  Task<> WarnOfOverdueRequests();
  Task<> ApplyLoad();
  Task<> SleepUntil(const Time& deadline);
  Task<Status> SweepWorkingSets(bool is_read);
  Task<Status> TransferChunk(uint64_t chunk_index, bool is_read);
  void Fail(const Status& status);

  EventLoop& loop_;
  const BenchOptions& options_;
  RunControl& control_;
  std::vector<uint32_t> run_indices_;
  Measurements measurements_;
  VerifiedIo io_;
  // Present while the load runs.
  std::optional<LoadGenerator> load_;
  std::unique_ptr<DiskSet> disk_set_;
};

Task<Measurements> Worker::Run() {
  const Status open_status = co_await OpenDisks();
  if (open_status.ok()) {
    co_await RunPhasesUntilAborted();
  } else {
    Fail(open_status);
  }
  const auto close_disk = [this](uint64_t index) {
    return disk_set_->CloseDisk(run_indices_[index]);
  };
  const Status close_status =
      co_await RunInParallel(loop_, run_indices_.size(), kAdminConcurrency, close_disk);
  if (!close_status.ok()) measurements_.failures.AddMessage(GetMessage(close_status));
  co_return std::move(measurements_);
}

void Worker::Fail(const Status& status) {
  if (!absl::IsCancelled(status)) measurements_.failures.AddMessage(GetMessage(status));
  control_.Abort(loop_.GetTime());
}

Task<Status> Worker::OpenDisks() {
  std::vector<Disk*> disks(run_indices_.size());
  const auto open_disk = [&](uint64_t index) {
    return OpenDisk(run_indices_[index], disks[index]);
  };
  PETAL_CO_RETURN_IF_ERROR(
      co_await RunInParallel(loop_, disks.size(), kAdminConcurrency, open_disk));
  for (Disk* disk : disks) {
    io_.AddDisk(*disk, options_.workload.working_set_bytes, loop_.GetRandom());
    measurements_.disks.push_back({.name = disk->GetName()});
  }
  co_return absl::OkStatus();
}

Task<Status> Worker::OpenDisk(uint32_t run_index, Disk*& disk) {
  if (control_.IsAborted()) co_return absl::CancelledError();
  PETAL_CO_ASSIGN_OR_RETURN(disk, co_await disk_set_->OpenDisk(run_index));
  if (disk->IsReadOnly()) {
    co_return absl::InvalidArgumentError(
        fmt::format("disk {} is read-only; verification needs a writable disk", disk->GetName()));
  }
  if (disk->GetSize() < options_.workload.working_set_bytes) {
    co_return absl::InvalidArgumentError(fmt::format(
        "disk {} has only {} bytes; lower --working-set", disk->GetName(), disk->GetSize()));
  }
  co_return absl::OkStatus();
}

Task<> Worker::RunPhasesUntilAborted() {
  TaskScope watcher;
  watcher.Spawn(WarnOfOverdueRequests());
  TaskScope scope;
  scope.Spawn(RunPhases());
  while (scope.GetTaskCount() > 0) {
    co_await Sleep(loop_, RunControl::kPollInterval);
    const bool is_aborted = control_.IsAborted();
    measurements_.schedule = control_.GetSchedule().value_or(Schedule());
    if (is_aborted) scope.CancelAll();
  }
  if (load_.has_value()) load_->Finish();
  io_.AbandonRequests();
}

Task<> Worker::WarnOfOverdueRequests() {
  while (true) {
    co_await Sleep(loop_, kOverdueTime);
    const std::optional<std::string> text =
        io_.DescribeOverdueRequests(loop_.GetTime() - kOverdueTime);
    if (text) spdlog::warn("{}", *text);
  }
}

Task<> Worker::RunPhases() {
  if (options_.prewrite) {
    const Status status = co_await SweepWorkingSets(/*is_read=*/false);
    if (!status.ok()) co_return Fail(status);
  }
  control_.ReportPrepared(loop_.GetTime());
  while (measurements_.schedule.end == Time()) co_await Sleep(loop_, RunControl::kPollInterval);
  co_await ApplyLoad();
  control_.ReportDrained();
  while (!control_.AreAllDrained()) co_await Sleep(loop_, RunControl::kPollInterval);
  const Status status = co_await SweepWorkingSets(/*is_read=*/true);
  if (!status.ok()) measurements_.failures.AddMessage(GetMessage(status));
  control_.ReportReadBack(loop_.GetTime());
}

// `deadline` may move earlier meanwhile.
Task<> Worker::SleepUntil(const Time& deadline) {
  while (loop_.GetTime() < deadline) {
    co_await Sleep(loop_, std::min(deadline - loop_.GetTime(), RunControl::kPollInterval));
  }
}

Task<> Worker::ApplyLoad() {
  const Schedule& schedule = measurements_.schedule;
  co_await SleepUntil(schedule.warmup_start);
  LoadGenerator& load = load_.emplace(loop_, options_, run_indices_, io_, measurements_);
  load.Start();
  co_await SleepUntil(schedule.start);
  control_.ReportMeasuring();
  const Duration start_cpu_time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  const Duration start_process_cpu_time = ReadClock(CLOCK_PROCESS_CPUTIME_ID);
  co_await SleepUntil(schedule.end);
  measurements_.busiest_thread_cpu_time = ReadClock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
  measurements_.process_cpu_time = ReadClock(CLOCK_PROCESS_CPUTIME_ID) - start_process_cpu_time;
  while (!load.IsDrained() &&
         loop_.GetTime() < std::max(schedule.end, load.GetLastAnswerTime()) + options_.timeout) {
    co_await Sleep(loop_, RunControl::kPollInterval);
  }
  load.Finish();
  load_.reset();
}

// Writes or reads every working set once.
Task<Status> Worker::SweepWorkingSets(bool is_read) {
  const uint64_t chunks_per_disk =
      DivideRoundingUp(options_.workload.working_set_bytes, kSweepRequestBytes);
  return RunInParallel(loop_, chunks_per_disk * run_indices_.size(), options_.sweep_depth,
                       [this, is_read](uint64_t index) { return TransferChunk(index, is_read); });
}

Task<Status> Worker::TransferChunk(uint64_t chunk_index, bool is_read) {
  VerifiedIo::Request request{.disk_index = chunk_index % run_indices_.size(),
                              .due_time = loop_.GetTime()};
  if (io_.HasFailed(request.disk_index)) co_return absl::OkStatus();
  // Disks start at different stripes, because those on one ring would all use the same servers.
  const uint64_t chunk_count =
      DivideRoundingUp(options_.workload.working_set_bytes, kSweepRequestBytes);
  const uint64_t offset = (chunk_index / run_indices_.size() + run_indices_[request.disk_index]) %
                          chunk_count * kSweepRequestBytes;
  const uint64_t length =
      std::min(kSweepRequestBytes, options_.workload.working_set_bytes - offset);
  request.operation = {is_read, offset, length};

  Future<std::optional<bool>> answer(loop_);
  answer.SetAfter(options_.timeout, std::nullopt);
  io_.Submit(request, [set_answer = answer.GetSetter()](const auto&, bool succeeded) {
    set_answer(succeeded);
  });
  const std::optional<bool> succeeded = co_await answer;
  if (!succeeded.has_value()) {
    co_return absl::DeadlineExceededError(
        fmt::format("a {} request took longer than --timeout; check `petal status`",
                    is_read ? "read-back" : "prewrite"));
  }
  if (is_read && *succeeded) measurements_.read_back_bytes += length;
  // VerifiedIo has recorded any failure. The read-back goes on, to find further ones.
  co_return is_read || *succeeded ? absl::OkStatus() : absl::CancelledError();
}

}  // namespace

Task<Measurements> RunWorker(EventLoop& loop, const BenchOptions& options, RunControl& control,
                             uint32_t thread_index, std::unique_ptr<DiskSet> disk_set) {
  Worker worker(loop, options, control, thread_index, std::move(disk_set));
  Measurements measurements = co_await worker.Run();
  const Schedule& schedule = measurements.schedule;
  if (!control.IsAborted() && schedule.start == schedule.end) {
    measurements.failures.AddMessage(
        "the disks were ready only after the planned end; give a later --start-at");
  }
  co_return measurements;
}

}  // namespace petal::bench
