#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "client/request.h"
#include "client/segment.h"
#include "protocol/geometry.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"

namespace petal {

// Refuses one disk's writes, before they are sent, if they need new space on a full device.
class SpaceChecker {
 public:
  // `on_checked` gets each checked write with its status set. If that is OK, it must issue the
  // write, which only replaces data on the full devices or finds free space there.
  SpaceChecker(ClientContext& context, std::deque<Segment>& segments,
               std::function<void(Request&)> on_checked);

  // If false, the write may be issued at once.
  bool NeedsCheck(const Request& request);
  void StartCheck(Request& request);
  // Returns the writes whose checks it cancelled.
  std::vector<Request*> CancelAll();

 private:
  Task<> RunCheck(Request& request);
  // Returns whether the write and those in flight could fill a device completely.
  bool MayExhaustDevice(const Request& request);

  ClientContext& context_;
  std::deque<Segment>& segments_;
  const Geometry geometry_;
  std::function<void(Request&)> on_checked_;
  // The writes for which RunCheck runs in tasks_.
  std::vector<Request*> requests_;
  // Held by the write that waits for free space.
  Semaphore lock_;
  TaskScope tasks_;
};

}  // namespace petal
