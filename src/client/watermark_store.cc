#include "client/watermark_store.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/leader_link.h"

namespace petal {
namespace {

constexpr size_t kMaxCallCount = 32;

}  // namespace

void EncodeWatermarks(DiskId disk, std::span<const StoredWatermark> stored, bool is_final,
                      google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& messages) {
  for (uint32_t index = 0; index < stored.size(); ++index) {
    const Version version = stored[index].Load();
    if (version.generation == 0) continue;
    pb::SegmentWatermark& message = *messages.Add();
    EncodeInto(SegmentId{disk, index}, *message.mutable_segment());
    EncodeInto(version, *message.mutable_version());
    if (const Version base = stored[index].LoadBase(); base != Version())
      EncodeInto(base, *message.mutable_base());
    message.set_is_final(is_final);
  }
}

Task<Status> ReportEarlierWatermarks(Channel& leader, WatermarkStore& store,
                                     std::vector<pb::EarlierWatermarks>& reports) {
  // `metadata recover` reads each report and refuses it, so a refusal does not end the loop.
  Status status;
  for (size_t end_index = reports.size(); end_index != 0;) {
    std::vector<Future<CallResult>> calls;
    while (calls.size() < std::min(end_index, kMaxCallCount)) {
      pb::Request request;
      *request.mutable_earlier_watermarks() = reports[end_index - calls.size() - 1];
      calls.push_back(leader.Call(request, LeaderLink::kRegistrationTimeout));
    }
    for (Future<CallResult>& call : calls) {
      const CallResult result = co_await call;
      const auto report = reports.begin() + static_cast<ptrdiff_t>(--end_index);
      status.Update(result.status());
      if (result.ok()) {
        store.RemoveArray(report->instance(), report->watermarks(0).segment().disk());
        reports.erase(report);
      } else if (!leader.IsOpen() || absl::IsDeadlineExceeded(result.status())) {
        co_return status;
      }
    }
  }
  co_return status;
}

}  // namespace petal
