#pragma once

#include "client/requests/request.h"
#include "client/segment.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"

namespace petal {

// Asks the leader for the space that one disk's writes lack; see pb::RequestSpace. A storage
// server forwards each call.
class SpaceRequester {
 public:
  explicit SpaceRequester(ClientContext& context) : context_(context) {}

  // Returns true once the stores should accept `claims`, which can take as long as a move. Returns
  // false if the cluster has no such space, or no leader answers. `segment` is one of the write.
  Task<bool> WaitForSpace(Segment& segment, const SpaceClaims& claims);

 private:
  ClientContext& context_;
  // One call at a time, so that the failing writes of a full cluster do not flood the leader.
  Semaphore lock_{context_.GetLoop(), 1};
  // When a call last got no answer.
  Time failure_time_ = Time::min();
};

}  // namespace petal
