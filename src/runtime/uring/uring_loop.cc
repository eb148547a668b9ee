#include "runtime/uring/uring_loop.h"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "runtime/clock.h"
#include "runtime/spin_lock.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/ring.h"
#include "runtime/uring/timer_queue.h"

namespace petal {
namespace {

// Zero-delay timers that start further ones share one submission for at most this long.
constexpr Duration kImmediateTimerBudget = 20us;

std::mt19937_64 CreateRandomGenerator() {
  std::random_device source("/dev/urandom");
  std::seed_seq seed{source(), source(), source(), source(), source(), source()};
  return std::mt19937_64(seed);
}

class UringLoopImpl final : public UringLoop {
 public:
  UringLoopImpl(std::unique_ptr<Ring> ring, FileDescriptor post_event)
      : ring_(std::move(ring)), post_event_(std::move(post_event)) {
    post_poll_.StartPoll(post_event_.Get(), POLLIN);
  }

  Time GetTime() const override {
    event_number_ = GetEventNumber();
    return event_time_ = Time(ReadClock(CLOCK_BOOTTIME));
  }

  Time GetEventTime() const override {
    return is_running_ && event_number_ == GetEventNumber() ? event_time_ : GetTime();
  }

  TimerId StartTimer(Duration delay, Callback callback) override {
    if (delay <= Duration::zero()) return timers_.AddImmediate(std::move(callback));
    const Time now = GetTime();
    return timers_.AddAt(now + std::min(delay, Time::max() - now), std::move(callback));
  }

  void CancelTimer(TimerId id) override { timers_.Cancel(id); }
  void SetPollingDeadline(Time deadline) override { polling_deadline_ = deadline; }
  uint64_t GetEventNumber() const override {
    return ring_->GetCallbackCount() + timers_.GetCallbackCount() + posted_callback_count_;
  }
  uint64_t GetBusyIterationCount() const override { return busy_iteration_count_; }
  uint64_t GetRandom() override { return random_generator_(); }
  Ring& GetRing() override { return *ring_; }
  void Stop() override { is_stopping_ = true; }

  uint64_t GetSecretRandom() override {
    uint64_t bits = 0;
    PETAL_CHECK(getentropy(&bits, sizeof(bits)) == 0);
    return bits;
  }

  void Run() override {
    PETAL_CHECK(!is_running_);
    is_running_ = true;
    do {
      RunIteration();
    } while (!is_stopping_);
    is_running_ = is_stopping_ = false;
  }

  void PostFromAnyThread(Callback callback) override {
    const SpinLock lock(is_post_locked_);
    posted_callbacks_.push_back(std::move(callback));
    has_posted_callbacks_ = true;
    if (is_sleeping_.exchange(false)) eventfd_write(post_event_.Get(), 1);
  }

  Status HandleSignals(const std::vector<int>& signal_numbers, SignalCallback on_signal) override {
    PETAL_CHECK(!signal_source_.IsOpen());
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
    signal_source_ = FileDescriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
    if (!signal_source_.IsOpen()) {
      return absl::InternalError(fmt::format("cannot create a signalfd: {}", DescribeErrno(errno)));
    }
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    on_signal_ = std::move(on_signal);
    signal_poll_.StartPoll(signal_source_.Get(), POLLIN);
    return absl::OkStatus();
  }

 private:
  void RunIteration() {
    // Timers are compared with a time from before the poll. Wherever the thread stalls, I/O that
    // was ready at a timer's deadline is therefore delivered before that timer.
    const Time poll_time = GetTime();
    const Time deadline = timers_.GetNextDeadline();
    const bool is_idle = !is_stopping_ && !timers_.HasImmediate() && deadline > poll_time;
    const bool may_sleep = is_idle && poll_time >= polling_deadline_;
    if (may_sleep) ScheduleWakeup(deadline);
    if (may_sleep) is_sleeping_ = true;
    bool is_busy = ring_->Poll(may_sleep && !has_posted_callbacks_);
    if (may_sleep) is_sleeping_ = false;
    is_busy |= RunPostedCallbacks();
    busy_iteration_count_ += is_busy ? 1 : 0;
    // The thread that will answer may be waiting for this CPU.
    if (is_idle && !may_sleep && !is_busy) sched_yield();
    timers_.RunExpired(poll_time);
    RunImmediateTimers();
  }

  void RunImmediateTimers() {
    timers_.RunImmediate();
    if (!timers_.HasImmediate()) return;
    const Time budget_end = GetTime() + kImmediateTimerBudget;
    do {
      timers_.RunImmediate();
    } while (timers_.HasImmediate() && GetTime() < budget_end);
  }

  // The kernel timer is only ever moved earlier. Most timers are cancelled, so an occasional early
  // wakeup costs less than programming it for every sleep.
  void ScheduleWakeup(Time deadline) {
    if (deadline >= wakeup_time_) return;
    wakeup_time_ = deadline;
    const int64_t nanoseconds = deadline.time_since_epoch().count();
    wakeup_timespec_ = {nanoseconds / std::nano::den, nanoseconds % std::nano::den};
    if (!wakeup_.IsPending()) {
      io_uring_prep_timeout(wakeup_.Start(), &wakeup_timespec_, 0,
                            IORING_TIMEOUT_ABS | IORING_TIMEOUT_BOOTTIME);
      return;
    }
    // The update fails only if the timeout has expired, which also ends the sleep.
    io_uring_sqe* entry = ring_->GetEntry();
    io_uring_prep_timeout_update(entry, &wakeup_timespec_, reinterpret_cast<uintptr_t>(&wakeup_),
                                 IORING_TIMEOUT_ABS);
    entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
  }

  // Returns whether any callback ran.
  bool RunPostedCallbacks() {
    if (!has_posted_callbacks_) return false;
    {
      const SpinLock lock(is_post_locked_);
      has_posted_callbacks_ = false;
      running_callbacks_.swap(posted_callbacks_);
    }
    for (Callback& callback : running_callbacks_) {
      ++posted_callback_count_;
      callback();
    }
    running_callbacks_.clear();
    return true;
  }

  void ResetPostEvent() {
    eventfd_t count = 0;
    eventfd_read(post_event_.Get(), &count);
    post_poll_.StartPoll(post_event_.Get(), POLLIN);
  }

  void DeliverSignals() {
    signalfd_siginfo signal{};
    while (read(signal_source_.Get(), &signal, sizeof(signal)) > 0) {
      on_signal_(static_cast<int>(signal.ssi_signo));
    }
    signal_poll_.StartPoll(signal_source_.Get(), POLLIN);
  }

  std::unique_ptr<Ring> ring_;
  TimerQueue timers_;
  std::mt19937_64 random_generator_ = CreateRandomGenerator();
  bool is_running_ = false;
  bool is_stopping_ = false;
  Time polling_deadline_;
  uint64_t busy_iteration_count_ = 0;
  uint64_t posted_callback_count_ = 0;
  std::vector<Callback> running_callbacks_;
  // The last reading of the clock, and the event during which it was taken.
  mutable Time event_time_;
  mutable uint64_t event_number_ = 0;

  Time wakeup_time_ = Time::max();
  __kernel_timespec wakeup_timespec_{};
  Operation wakeup_{*ring_, [this](int) { wakeup_time_ = Time::max(); }};

  // Guards `posted_callbacks_`.
  std::atomic_flag is_post_locked_;
  std::atomic<bool> has_posted_callbacks_ = false;
  // The next post must signal `post_event_`.
  std::atomic<bool> is_sleeping_ = false;
  std::vector<Callback> posted_callbacks_;
  FileDescriptor post_event_;
  Operation post_poll_{*ring_, [this](int) { ResetPostEvent(); }};

  SignalCallback on_signal_;
  FileDescriptor signal_source_;
  Operation signal_poll_{*ring_, [this](int) { DeliverSignals(); }};
};

StatusOr<FileDescriptor> CreateEvent() {
  FileDescriptor event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (event.IsOpen()) return event;
  return absl::ResourceExhaustedError(
      fmt::format("cannot create an eventfd ({}): raise the limit on open files (ulimit -n)",
                  DescribeErrno(errno)));
}

}  // namespace

StatusOr<std::unique_ptr<UringLoop>> UringLoop::Create() {
  PETAL_ASSIGN_OR_RETURN(std::unique_ptr<Ring> ring, Ring::Create());
  PETAL_ASSIGN_OR_RETURN(FileDescriptor post_event, CreateEvent());
  return std::make_unique<UringLoopImpl>(std::move(ring), std::move(post_event));
}

}  // namespace petal
