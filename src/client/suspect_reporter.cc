#include "client/suspect_reporter.h"

#include "client/server_link.h"

namespace petal {
namespace {

// Further reports are dropped. If they waited, they would be outdated when they arrived.
constexpr size_t kMaxReportsPerMessage = 40;
// The pause after a message is this times the square of its number of reports.
constexpr Duration kPauseUnit = 20ms;
constexpr Duration kMaxPause = 1s;

}  // namespace

void SuspectReporter::Report(const std::string& address, bool is_persistent) {
  if (waiting_.size() < kMaxReportsPerMessage) waiting_[address] = is_persistent;
  timer_.StartIfIdle(std::max(next_send_time_ - node_.loop.GetTime(), Duration::zero()),
                     [this] { SendReports(); });
}

void SuspectReporter::SendReports() {
  // Until recently, it may have been this gateway that was cut off.
  const bool was_connected = leader_.GetSessionAge() > ServerLink::kPersistentFailureTime;
  pb::Request request;
  int count = 0;
  for (const auto& [address, is_persistent] : std::exchange(waiting_, {})) {
    pb::Suspect& report =
        count++ == 0 ? *request.mutable_suspect() : *request.mutable_suspect()->add_others();
    report.set_address(address);
    report.set_is_persistent(is_persistent && was_connected);
  }
  next_send_time_ = node_.loop.GetTime() + std::min(count * count * kPauseUnit, kMaxPause);
  leader_.SendUrgent(request);
}

}  // namespace petal
