#include "storage/clock_reporter.h"

#include "protocol/io_messages.h"

namespace petal {
namespace {

// A smaller lag of the gateway's clock than read_lease divided by this can go unnoticed.
constexpr int kReadIntervalDivisor = 30;
// Other requests only keep the gateway's bound of the offset recent.
constexpr Duration kMaxReportInterval = 10s;

}  // namespace

void AddClockReports(const Node& node, Channel::Handlers& handlers) {
  handlers.on_frame = [&node, on_frame = std::move(handlers.on_frame), report_time = Time::min()](
                          Channel& channel, FrameType type, ByteSpan body) mutable {
    if (type == FrameType::kIoRequest && body.size() >= sizeof(IoRequest) &&
        channel.GetPeer().feature_level() >= kFeatureLevelV07) {
      const IoTag tag = LoadStruct<IoRequest>(body).tag;
      const Duration interval = IsReadOperation(tag.operation)
                                    ? node.GetTiming().read_lease / kReadIntervalDivisor
                                    : kMaxReportInterval;
      if (node.loop.GetEventTime() >= report_time + interval) {
        report_time = node.loop.GetTime();
        pb::Request request;
        request.mutable_clock_report()->set_server_time_ns(report_time.time_since_epoch().count());
        request.mutable_clock_report()->set_send_time_ns(tag.send_time_ns);
        channel.Notify(request);
      }
    }
    on_frame(channel, type, body);
  };
}

}  // namespace petal
