#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "client/request.h"
#include "client/segment.h"
#include "protocol/geometry.h"
#include "runtime/task.h"

namespace petal {

// Claims space for one disk's writes before they are sent, on every store of their write sets. It
// refuses a write whose new blocks exceed what one of those stores accepts. A write that only
// replaces blocks claims nothing there, and waits for no other.
class SpaceChecker {
 public:
  // `on_checked` gets each checked write with its status set. If that is OK, it has its claims.
  SpaceChecker(ClientContext& context, std::deque<Segment>& segments,
               std::function<void(Request&)> on_checked);

  // Returns false, and claims nothing, if a store has so little space that a check is needed.
  bool TryClaim(Request& request);
  void StartCheck(Request& request);
  // Returns the writes whose checks it cancelled.
  std::vector<Request*> CancelAll();

  // Gives back `fraction` of the remaining claims of `request`.
  static void ReleaseClaims(Request& request, double fraction = 1);

 private:
  // Blocks of one segment in which a request stores data.
  struct Part {
    Segment* segment = nullptr;
    BlockRange blocks;
    // At most this many of them need new space.
    uint64_t new_block_count = 0;
  };

  template <typename Function>
  void ForEachPart(const Request& request, Function function);
  Task<> RunCheck(Request& request);
  Task<Status> ClaimSpace(Request& request);
  // Sets new_block_count to its exact value.
  Task<Status> CountNewBlocks(Request::Kind kind, Part& part);

  ClientContext& context_;
  std::deque<Segment>& segments_;
  const Geometry geometry_;
  std::function<void(Request&)> on_checked_;
  // The writes for which RunCheck runs in tasks_.
  std::vector<Request*> requests_;
  TaskScope tasks_;
};

}  // namespace petal
