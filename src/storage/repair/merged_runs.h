#pragma once

#include "storage/replica/change_log.h"

namespace petal {

// What a merge takes from one run, or from successive runs.
struct RunContent {
  RecordSet records;
  // See ListOverlays.
  std::vector<Replacement> overlays;
  // The content from this block on is unknown.
  uint64_t end_block = 0;
};

// Returns the records of `content` that lie within its overlays.
RecordSet ListOverlaidRecords(const RunContent& content);

// Returns a non-empty prefix of what one replica would hold after both runs. Unless that is one
// block, it has no more records than the larger of the two. Both may omit their data.
RunContent CombineRuns(const RunContent& earlier, const RunContent& later);

}  // namespace petal
