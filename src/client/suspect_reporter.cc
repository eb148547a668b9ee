#include "client/suspect_reporter.h"

#include "client/server_link.h"

namespace petal {
namespace {

constexpr int kMaxReportsPerMessage = 40;
// The pause after a message is this times the square of its number of reports.
constexpr Duration kPauseUnit = 20ms;
constexpr Duration kMaxPause = 1s;

}  // namespace

void SuspectReporter::Report(const std::string& address, bool is_persistent) {
  if (is_persistent_.insert_or_assign(address, is_persistent).second) addresses_.push_back(address);
  timer_.StartIfIdle(std::max(next_send_time_ - node_.loop.GetTime(), Duration::zero()),
                     [this] { SendReports(); });
}

void SuspectReporter::SendReports() {
  // Until recently, it may have been this gateway that was cut off.
  const bool was_connected = leader_.GetSessionAge() > ServerLink::kPersistentFailureTime;
  pb::Request request;
  int count = 0;
  for (; count < kMaxReportsPerMessage && !addresses_.empty(); ++count, addresses_.pop_front()) {
    pb::Suspect& report =
        count == 0 ? *request.mutable_suspect() : *request.mutable_suspect()->add_others();
    report.set_address(addresses_.front());
    report.set_is_persistent(is_persistent_.extract(report.address()).mapped() && was_connected);
  }
  const Duration pause = std::min(count * count * kPauseUnit, kMaxPause);
  next_send_time_ = node_.loop.GetTime() + pause;
  if (!addresses_.empty()) timer_.Start(pause, [this] { SendReports(); });
  leader_.SendUrgent(request);
}

}  // namespace petal
