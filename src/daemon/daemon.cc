#include "daemon/daemon.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <future>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "base/parse.h"
#include "daemon/background_log.h"
#include "daemon/metrics_server.h"
#include "daemon/pid_file.h"
#include "runtime/files.h"
#include "runtime/future.h"

namespace petal {
namespace {

// Both count from the signal, and leave the time to close the devices and exit within 2 s of it.
constexpr Duration kHandOverTimeout = 1400ms;
constexpr Duration kStopRecordTimeout = 1700ms;
// A hung device blocks the destruction of its service, so SIGALRM ends the process after this time.
constexpr unsigned kShutdownTimeoutSeconds = 10;

// Lets the metrics server reach a service for as long as that runs.
class ServiceAccess {
 public:
  // Called on the service's thread, with null pointers before the service is destroyed.
  void SetService(UringLoop* loop, Service* service) {
    const std::lock_guard lock(mutex_);
    loop_ = loop;
    service_ = service;
  }

  void PostCollection(std::function<void(const MetricsReporter&)> collect) {
    const std::lock_guard lock(mutex_);
    if (loop_ == nullptr) return;
    loop_->PostFromAnyThread([this, collect = std::move(collect)] {
      if (service_ != nullptr) collect([this](MetricSink& sink) { service_->ReportMetrics(sink); });
    });
  }

 private:
  std::mutex mutex_;
  UringLoop* loop_ = nullptr;
  Service* service_ = nullptr;
};

// A thread that starts one service, runs it until Stop and then destroys it.
class ServiceThread {
 public:
  ServiceThread(const ServiceStarter& starter, std::shared_ptr<const TlsContext> tls,
                uint32_t worker_count)
      : tls_(std::move(tls)),
        start_result_(start_promise_.get_future()),
        thread_([this, &starter, worker_count] { Run(starter, worker_count); }) {}

  // Call it once, before Stop.
  Status WaitUntilStarted() { return start_result_.get(); }

  // The result may outlive this object.
  MetricsSource GetMetricsSource() const {
    return [access = access_](auto collect) { access->PostCollection(std::move(collect)); };
  }

  // Returns at once. The destructor waits for the thread.
  void Stop(bool hand_over) {
    const std::lock_guard lock(mutex_);
    if (request_stop_) request_stop_(hand_over);
  }

 private:
  void Run(const ServiceStarter& starter, uint32_t worker_count) {
    const StatusOr<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
    if (!loop.ok()) return start_promise_.set_value(loop.status());
    TlsNetwork network(**loop, tls_, worker_count);
    const ServiceResult service = (*loop)->RunTask(starter(**loop, network));
    if (!service.ok()) return start_promise_.set_value(service.status());
    access_->SetService(loop->get(), service->get());
    (*loop)->RunTask(Serve(**loop, **service));
    access_->SetService(nullptr, nullptr);
    // The loop must outlive the PostFromAnyThread call in Stop.
    const std::lock_guard lock(mutex_);
  }

  Task<> Serve(UringLoop& loop, Service& service) {
    Future<bool> stop_request(loop);
    request_stop_ = [&loop, set = stop_request.GetSetter()](bool hand_over) {
      loop.PostFromAnyThread([set, hand_over] { set(hand_over); });
    };
    start_promise_.set_value(absl::OkStatus());
    const bool hand_over = co_await stop_request;
    const Time signal_time = loop.GetTime();
    const auto run_step = [&](auto step, const char* name, Duration timeout) -> Task<> {
      Future<bool> completion(loop);
      completion.SetAfter(std::max(signal_time + timeout - loop.GetTime(), Duration()), false);
      (service.*step)([set = completion.GetSetter()] { set(true); });
      const bool is_complete = co_await completion;
      if (!is_complete) spdlog::warn("no {} within {}", name, FormatDuration(timeout));
    };
    if (hand_over) co_await run_step(&Service::HandOver, "handover", kHandOverTimeout);
    co_await run_step(&Service::RecordStop, "record of the stop", kStopRecordTimeout);
  }

  std::shared_ptr<const TlsContext> tls_;
  std::promise<Status> start_promise_;
  std::future<Status> start_result_;
  std::mutex mutex_;
  std::function<void(bool hand_over)> request_stop_;
  std::shared_ptr<ServiceAccess> access_ = std::make_shared<ServiceAccess>();
  std::jthread thread_;
};

// A daemon serves its disks even if it cannot serve metrics.
std::jthread ServeMetrics(const std::string& address, const std::list<ServiceThread>& threads) {
  if (address.empty()) return {};
  std::vector<MetricsSource> sources(threads.size());
  std::ranges::transform(threads, sources.begin(), &ServiceThread::GetMetricsSource);
  StatusOr<std::jthread> server = StartMetricsServer(address, std::move(sources));
  if (!server.ok()) {
    spdlog::error("{}", GetMessage(server.status()));
    return {};
  }
  spdlog::info("serving metrics on http://{}/metrics", address);
  return *std::move(server);
}

// Returns true once a successor has taken over, and false once the signalfd `signals` is readable.
bool WaitForSuccessor(ProcessHandover& handover, const FileDescriptor& signals) {
  std::array<pollfd, 2> requests = {
      {{signals.Get(), POLLIN}, {handover.GetListener().Get(), POLLIN}}};
  while (signals.IsOpen() && TEMP_FAILURE_RETRY(poll(requests.data(), requests.size(), -1)) > 0 &&
         requests[0].revents == 0) {
    if (handover.ServeSuccessor(signals)) return true;
  }
  return false;
}

// Destroying the services would end TLS sessions and remove sockets that another process uses.
[[noreturn]] void ExitAfterHandover(std::optional<BackgroundLog>& log, const Status& status) {
  log.reset();
  if (!status.ok())
    dprintf(STDERR_FILENO, "petal: cannot take over: %s\n", GetMessage(status).c_str());
  _exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

Status RunDaemon(const DaemonOptions& options, const DaemonServices& services) {
  // Log rotation, a closed terminal or a failed write to the log must not end a daemon.
  for (const int number : {SIGHUP, SIGUSR1, SIGUSR2, SIGPIPE, SIGXFSZ})
    std::signal(number, SIG_IGN);
  FileDescriptor pid_file;
  const auto lock_pid_file = [&] {
    if (options.pid_path.empty()) return absl::OkStatus();
    PETAL_ASSIGN_OR_RETURN(pid_file, LockPidFile(options.pid_path));
    return absl::OkStatus();
  };
  const bool is_successor = services.handover && services.handover->IsSuccessor();
  if (!is_successor) PETAL_RETURN_IF_ERROR(lock_pid_file());

  // Service threads inherit the blocked mask. During start-up, a signal ends the process at once.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::optional<BackgroundLog> log(std::in_place);
  std::list<ServiceThread> threads;
  for (const ServiceStarter& starter : services.starters)
    threads.emplace_back(starter, options.tls, services.worker_count);
  pthread_sigmask(SIG_UNBLOCK, &stop_signals, nullptr);
  Status status;
  for (ServiceThread& thread : threads) status.Update(thread.WaitUntilStarted());
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  const FileDescriptor signals(signalfd(-1, &stop_signals, SFD_CLOEXEC));

  if (status.ok() && services.handover) {
    status = services.handover->Start(signals);
    if (is_successor && !status.ok()) ExitAfterHandover(log, status);
    // A successor is serving by now, and must not stop for this error.
    const Status lock_status = is_successor ? lock_pid_file() : absl::OkStatus();
    if (!lock_status.ok()) spdlog::error("{}", GetMessage(lock_status));
  }

  int signal_number = 0;
  // It ends before `pid_file` is unlocked, which tells the next process that the port is free.
  std::jthread metrics_server;
  if (status.ok()) {
    metrics_server = ServeMetrics(services.metrics_address, threads);
    spdlog::info("started as process {}", getpid());
    sd_notify(/*unset_environment=*/0, "READY=1");
    if (options.ready_descriptor >= 0) {
      // The process that waited for this notification may have exited.
      WriteAll(FileDescriptor(options.ready_descriptor), "--ready-fd", "\n").IgnoreError();
    }
    if (services.handover && WaitForSuccessor(*services.handover, signals))
      ExitAfterHandover(log, status);
    sigwait(&stop_signals, &signal_number);
    spdlog::info("stopping on {}", signal_number == SIGTERM ? "SIGTERM" : "SIGINT");
  }
  alarm(kShutdownTimeoutSeconds);
  for (ServiceThread& thread : threads) thread.Stop(/*hand_over=*/signal_number == SIGTERM);
  if (signal_number == 0 || !services.record_stop) return status;
  threads.clear();
  if (const Status recorded = services.record_stop(); !recorded.ok())
    spdlog::warn("no record of the stop: {}", GetMessage(recorded));
  return status;
}

}  // namespace petal
