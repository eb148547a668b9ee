#include "protocol/load_report.h"

#include <algorithm>

namespace petal {
namespace {

pb::LoadInfo::Requests SummarizeRequests(RequestStatistics later, const RequestStatistics& earlier,
                                         double seconds) {
  // The counters restart when a disk is attached again.
  if (later.byte_count >= earlier.byte_count && later.latency.Subtract(earlier.latency)) {
    later.byte_count -= earlier.byte_count;
  }
  pb::LoadInfo::Requests summary;
  if (later.latency.GetCount() == 0) return summary;
  summary.set_operations_per_second(static_cast<double>(later.latency.GetCount()) / seconds);
  summary.set_bytes_per_second(static_cast<double>(later.byte_count) / seconds);
  summary.set_p50_seconds(ToSeconds(later.latency.GetPercentile(0.5)));
  summary.set_p99_seconds(ToSeconds(later.latency.GetPercentile(0.99)));
  return summary;
}

}  // namespace

Duration GetMeasurementDuration(const pb::AdminRequest::MeasureLoad& request) {
  return std::clamp<Duration>(std::chrono::milliseconds(request.duration_ms()), 100ms, 60s);
}

Task<> AnswerMeasureLoad(EventLoop& loop, pb::AdminRequest::MeasureLoad request,
                         std::function<LoadSample()> take_sample, Responder responder) {
  const Time start_time = loop.GetTime();
  LoadSample earlier = take_sample();
  co_await Sleep(loop, GetMeasurementDuration(request));
  const double seconds = ToSeconds(loop.GetTime() - start_time);
  pb::Response response;
  for (auto& [name, later] : take_sample()) {
    pb::LoadInfo& row = *response.mutable_load_rows()->add_rows();
    row.set_name(name);
    *row.mutable_reads() = SummarizeRequests(std::move(later.reads), earlier[name].reads, seconds);
    *row.mutable_writes() =
        SummarizeRequests(std::move(later.writes), earlier[name].writes, seconds);
  }
  responder.Send(std::move(response));
}

}  // namespace petal
