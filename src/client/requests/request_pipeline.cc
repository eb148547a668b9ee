#include "client/requests/request_pipeline.h"

#include <utility>

namespace petal {

RequestPipeline::RequestPipeline(ClientContext& context, std::deque<Segment>& segments,
                                 CloneReader& clone_reader, DiskStatistics& statistics,
                                 RateLimiter& limiter, std::function<void()> on_progress,
                                 std::function<void(Request&)> resubmit)
    : stage_context_{context, segments, clone_reader, stages_},
      stages_{RequestPool(context, statistics, limiter),
              OrderingStage(stage_context_, on_progress),
              ReadStage(stage_context_),
              ConfirmationStage(stage_context_, std::move(resubmit)),
              TrimStage(stage_context_),
              SpaceStage(stage_context_),
              PartialBlockStage(stage_context_),
              FillStage(stage_context_),
              ReplicationStage(stage_context_),
              CutStage(stage_context_, std::move(on_progress))} {}

void RequestPipeline::AbortAll(const Status& status) {
  stages_.ordering.SetAbortStatus(status);
  // No segment holds these writes yet, so a later attachment would send them.
  stages_.space.AbortWrites(status);
  stages_.confirmation.AbortWrites(status);
  EndOwnershipPeriod();
  for (Segment& segment : stage_context_.segments) {
    for (SegmentWrite& write : segment.TakeWrites()) write.on_done(status);
  }
  stage_context_.clone_reader.AbortReads(kTopLayer, status);
  stages_.ordering.SetAbortStatus(absl::OkStatus());
}

}  // namespace petal
