#include "client/routing/suspect_reporter.h"

namespace petal {
namespace {

// Further reports are dropped. If they waited, they would be outdated when they arrived.
constexpr size_t kMaxReportsPerMessage = 40;
constexpr Duration kMaxInterval = 1s;
// A suspicion that has not been reported for this long is new.
constexpr Duration kNewSuspicionAge = 1min;

}  // namespace

void SuspectReporter::Report(Suspicion suspicion) {
  if (!leader_.GetChannel()) return leader_.ReportUnreachedLeader();
  if (waiting_.size() == kMaxReportsPerMessage) return;
  const Time now = node_.loop.GetTime();
  const auto [entry, is_first] = repetitions_.try_emplace(suspicion);
  Repetition& last = entry->second;
  const Duration age = now - last.time;
  // A new leader knows none of the earlier reports.
  const bool is_repeated = age < 2 * last.interval && age <= leader_.GetSessionAge();
  if (is_repeated && age < last.interval) return;
  last = {now, is_repeated ? std::min(2 * last.interval, kMaxInterval)
                           : node_.GetTiming().suspicion_timeout};
  waiting_.insert(std::move(suspicion));
  if ((is_first || age > kNewSuspicionAge) && new_suspicion_send_time_ < next_send_time_) {
    next_send_time_ = new_suspicion_send_time_;
    timer_.Cancel();
  }
  timer_.StartIfIdle(std::max(next_send_time_ - now, Duration::zero()), [this] { SendReports(); });
}

void SuspectReporter::SendReports() {
  pb::Request request;
  pb::Suspect* report = nullptr;
  int server_count = 0;
  for (const Suspicion& suspicion : std::exchange(waiting_, {})) {
    if (report == nullptr || report->address() != suspicion.address) {
      report =
          server_count++ == 0 ? request.mutable_suspect() : request.mutable_suspect()->add_others();
      report->set_address(suspicion.address);
    }
    if (suspicion.is_persistent) report->set_is_persistent(true);
    if (suspicion.slow_store != 0) report->add_slow_stores(suspicion.slow_store);
  }
  const Duration pause = server_count * node_.GetTiming().suspicion_timeout / 2;
  new_suspicion_send_time_ = node_.loop.GetTime() + pause;
  next_send_time_ = node_.loop.GetTime() + std::min(server_count * pause, kMaxInterval);
  leader_.SendUrgent(request);
}

}  // namespace petal
