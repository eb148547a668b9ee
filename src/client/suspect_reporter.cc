#include "client/suspect_reporter.h"

#include "client/server_link.h"

namespace petal {

void SuspectReporter::Report(const std::string& address, bool is_persistent) {
  // After a restart of the whole cluster, reports for every link would saturate the leader.
  constexpr int kMaxReportCount = 8;
  if (node_.loop.GetTime() >= report_period_end_) {
    report_period_end_ = node_.loop.GetTime() + node_.GetTiming().suspicion_timeout;
    report_count_ = 0;
  }
  if (report_count_ == kMaxReportCount) return;
  ++report_count_;
  pb::Request request;
  request.mutable_suspect()->set_address(address);
  // Until recently, it may have been this gateway that was cut off.
  request.mutable_suspect()->set_is_persistent(
      is_persistent && leader_.GetSessionAge() > ServerLink::kPersistentFailureTime);
  leader_.SendUrgent(std::move(request));
}

}  // namespace petal
