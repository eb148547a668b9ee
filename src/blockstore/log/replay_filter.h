#pragma once

#include <optional>

#include "blockstore/device_io.h"
#include "blockstore/log/log_layout.h"
#include "blockstore/log/log_records.h"

namespace petal::blockstore {

// Returns where replay starts. It takes the replicas from the result's segment on from the last
// complete checkpoint, and the replicas below it from the unfinished one, which has passed them.
// So it reads one image of most replicas, at every point of the checkpoint cycle.
//
// If the log blocks have no usable ImageStart, the result is the start of the complete checkpoint
// and the lowest segment.
Task<ImageStart> FindReplayStart(DeviceIo io, const LogLayout& layout,
                                 const CheckpointState& checkpoint);

// Selects the records that replay applies: for each replica those after one checkpoint's walk has
// reached its segment. That walk restates the replica if it exists, so earlier records are void.
class ReplayFilter {
 public:
  ReplayFilter(const CheckpointState& checkpoint, SegmentId first_segment)
      : image_end_(checkpoint.image_end), first_segment_(first_segment) {}

  // Call for each record from FindReplayStart's result on, in order.
  bool IsNeeded(uint64_t position, const RecordHeader& header);

 private:
  const uint64_t image_end_;
  const SegmentId first_segment_;
  // The last replica that each checkpoint has reached.
  std::optional<SegmentId> complete_cursor_;
  std::optional<SegmentId> unfinished_cursor_;
};

}  // namespace petal::blockstore
