#pragma once

#include "runtime/event_loop.h"

namespace petal {

// Identifies an unfinished request among those of its disk, also in a successor process. Never 0.
using DiskRequestId = uint64_t;

// The connection on which a gateway received a write.
//
// A client that closes its connection abandons its unanswered writes. It, or its successor, then
// continues on another connection or gateway, and those writes must not follow the newer requests.
class Requester {
 public:
  enum class State { kOpen, kUnknown, kClosed };

  // Returns kOpen if the client had the connection open at `time` or later. After kUnknown, call it
  // again shortly. It must not call the disk.
  virtual State CheckOpenSince(Time time) = 0;

  // Behind a proxy, kOpen proves nothing. These two return false if the client may have closed
  // before a request that another gateway has served in `segment` by `time`, or before a request of
  // another connection for these bytes.
  virtual bool MayFollowOtherGateway(uint32_t /*segment*/, Time /*time*/) { return true; }
  virtual bool MayFollowOtherConnections(uint64_t /*offset*/, uint64_t /*length*/) const {
    return true;
  }

  // One of its writes may wait for minutes, because the state stays kUnknown. It must not call the
  // disk.
  virtual void HandleSuspendedWrite() {}

 protected:
  ~Requester() = default;
};

}  // namespace petal
