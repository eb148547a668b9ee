#include "client/watermark_store.h"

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
    message.set_is_final(is_final);
  }
}

Task<Status> ReportEarlierWatermarks(Channel& leader, WatermarkStore& store,
                                     std::vector<pb::EarlierWatermarks>& reports) {
  while (!reports.empty()) {
    std::vector<Future<CallResult>> calls;
    for (auto report = reports.rbegin(); report != reports.rend() && calls.size() < kMaxCallCount;
         ++report) {
      pb::Request request;
      *request.mutable_earlier_watermarks() = *report;
      calls.push_back(leader.Call(request, LeaderLink::kRegistrationTimeout));
    }
    for (Future<CallResult>& call : calls) {
      const CallResult result = co_await call;
      PETAL_CO_RETURN_IF_ERROR(result.status());
      store.RemoveArray(reports.back().instance(), reports.back().watermarks(0).segment().disk());
      reports.pop_back();
    }
  }
  co_return absl::OkStatus();
}

}  // namespace petal
