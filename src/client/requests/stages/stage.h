#pragma once

#include <algorithm>
#include <deque>

#include "base/coverage.h"
#include "client/clones/clone_reader.h"
#include "client/requests/request.h"
#include "client/segment.h"
#include "protocol/geometry.h"

namespace petal {

namespace pb {
class SavedPipeline;
}  // namespace pb

struct RequestStages;

// What the stages of one disk share.
struct StageContext {
  ClientContext& client;
  std::deque<Segment>& segments;
  CloneReader& clone_reader;
  RequestStages& stages;
};

// A stage passes a request on by calling another one. That call may finish the request, so the
// caller must not use it afterwards.
class Stage {
 public:
  explicit Stage(const StageContext& context)
      : context_(context.client),
        segments_(context.segments),
        clone_reader_(context.clone_reader),
        stages_(context.stages),
        geometry_(static_cast<uint32_t>(segments_.size())) {}

 protected:
  // As Geometry::ForEachStripe, but splits the stripes further where a segment has a block limit.
  template <typename Function>
  void ForEachTransfer(BlockRange blocks, Function function) {
    geometry_.ForEachStripe(blocks, [&](uint32_t segment, BlockRange part, uint64_t disk_block) {
      const uint64_t limit = segments_[segment].GetBlockLimit();
      if (limit != 0 && limit < part.GetCount()) MarkCovered("client.split_heavy_request");
      const uint64_t step = limit == 0 ? kStripeBlocks : limit;
      for (uint64_t begin = part.begin; begin < part.end; begin += step) {
        function(segment, BlockRange{begin, std::min(begin + step, part.end)},
                 disk_block + begin - part.begin);
      }
    });
  }

  ClientContext& context_;
  std::deque<Segment>& segments_;
  CloneReader& clone_reader_;
  RequestStages& stages_;
  const Geometry geometry_;
};

}  // namespace petal
