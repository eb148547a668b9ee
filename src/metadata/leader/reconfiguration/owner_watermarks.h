#pragma once

#include "metadata/leader/command_log.h"

namespace petal {

// Moves what gateways know to be acknowledged into the global state, where it outlives them.

// Adds to `command` those of `watermarks` that are new, and that the process `instance` can know.
void AddOwnerWatermarks(const GlobalState& state, uint64_t instance,
                        const google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& watermarks,
                        pb::Command& command);

// `gateway` is the authenticated sender of `report`.
Task<CallResult> RecordEarlierWatermarks(LeaderContext& context, std::string gateway,
                                         pb::EarlierWatermarks report);

}  // namespace petal
