#include "metadata/leader/reconfiguration/owner_watermarks.h"

#include <algorithm>

namespace petal {

void AddOwnerWatermarks(const GlobalState& state, uint64_t instance,
                        const google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& watermarks,
                        pb::Command& command) {
  if (instance == 0) return;
  for (const pb::SegmentWatermark& watermark : watermarks) {
    const SegmentId id = Decode(watermark.segment());
    const Version version = Decode(watermark.version());
    const SegmentRecord* segment = state.FindSegment(id);
    if (segment == nullptr || !segment->config.has_owner ||
        !segment->IsWatermarkRaisedBy(version, watermark.is_final())) {
      continue;
    }
    const pb::DiskRecord& disk = state.disks.at(id.disk).record;
    if (instance == disk.owner_instance() || instance == segment->former_owner_instance) {
      *command.add_watermarks() = watermark;
    }
  }
}

Task<CallResult> RecordEarlierWatermarks(LeaderContext& context, std::string gateway,
                                         pb::EarlierWatermarks report) {
  // The gateway deletes the report after the answer, which must not rest on an outdated state.
  PETAL_CO_RETURN_IF_ERROR(co_await context.log.ConfirmLeadership());
  PETAL_CO_RETURN_IF_ERROR(context.log.GetHaltReason());
  const auto record = context.state.gateways.find(gateway);
  pb::Command command;
  if (record != context.state.gateways.end() &&
      (record->second.instance() == report.instance() ||
       std::ranges::count(record->second.earlier_instances(), report.instance()) != 0)) {
    AddOwnerWatermarks(context.state, report.instance(), report.watermarks(), command);
  }
  if (!command.watermarks().empty()) {
    PETAL_CO_RETURN_IF_ERROR(co_await context.log.Commit(std::move(command)));
  }
  co_return pb::Response();
}

}  // namespace petal
