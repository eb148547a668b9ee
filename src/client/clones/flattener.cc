#include "client/clones/flattener.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/coverage.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr size_t kMaxStripesInFlight = 16;
constexpr Duration kReportInterval = 250ms;
constexpr Duration kLeaderRetryInterval = 100ms;
constexpr Duration kRestartDelay = 1s;
constexpr Duration kTurnTimeout = 500ms;

}  // namespace

void Flattener::Update(const pb::DiskView& view, Generation generation) {
  const bool has_turn = view.is_shared() && generation != ended_generation_;
  if (!view.has_flatten_block() || (view.release_requested() && !has_turn)) generation = 0;
  if (generation_ == generation) return;
  tasks_.CancelAll();
  report_task_.CancelAll();
  // It precedes the release. A shared disk may change its owner more often than kReportInterval.
  if (generation_ != 0 && view.generation() == generation_ && view.has_flatten_block() &&
      next_block_ > view.flatten_block()) {
    report_task_.Spawn(CallLeader(pb::OwnerRequest::ADVANCE_FLATTEN, absl::OkStatus()));
  }
  generation_ = generation;
  if (generation == 0) return;
  id_ = view.id();
  next_block_ = view.flatten_block();
  start_feature_level_ = reader_.GetFeatureLevel();
  if (next_block_ != 0) MarkCovered("client.flatten_resumed");
  ScheduleTurnEnd(kTurnTimeout);
  tasks_.Spawn(Run(view.parent().block_count()));
}

void Flattener::ScheduleTurnEnd(Duration delay) {
  if (ended_generation_ == generation_) return;
  turn_timer_.Start(delay, [this] {
    ended_generation_ = generation_;
    on_turn_end_();
  });
}

// The view that follows its last request cancels it, unless the flatten was started again at once.
Task<> Flattener::Run(uint64_t block_count) {
  while (true) {
    const Status status = co_await CopyBlocks(block_count);
    if (!absl::IsAborted(status)) co_await CallLeader(pb::OwnerRequest::ADVANCE_FLATTEN, status);
    if (status.ok()) co_await CallLeader(pb::OwnerRequest::UNLINK_PARENT, status);
    co_await Sleep(loop_, kRestartDelay);
  }
}

Task<Status> Flattener::CopyBlocks(uint64_t block_count) {
  const uint64_t step_blocks = kMaxExtentQueryBlocks * segment_count_;
  Time report_time = loop_.GetTime() + kReportInterval;
  const auto advance = [&](uint64_t block) {
    next_block_ = block;
    ScheduleTurnEnd(Duration::zero());
    if (loop_.GetTime() < report_time || report_task_.GetTaskCount() != 0) return;
    report_time = loop_.GetTime() + kReportInterval;
    report_task_.Spawn(CallLeader(pb::OwnerRequest::ADVANCE_FLATTEN, absl::OkStatus()));
  };
  while (next_block_ < block_count) {
    const BlockRange step{next_block_,
                          std::min(block_count, (next_block_ / step_blocks + 1) * step_blocks)};
    PETAL_CO_ASSIGN_OR_RETURN(const std::vector<SegmentBlocks> stripes,
                              co_await ListParentStripes(step));
    std::deque<Future<Status>> results;
    for (size_t index = 0; index < stripes.size(); ++index, results.pop_front()) {
      while (results.size() < std::min(kMaxStripesInFlight, stripes.size() - index)) {
        const SegmentBlocks stripe = stripes[index + results.size()];
        tasks_.Spawn(RunStripe(stripe, results.emplace_back(loop_).GetSetter()));
      }
      Future<Status>& result = results.front();
      PETAL_CO_RETURN_IF_ERROR(co_await result);
      advance(Geometry(segment_count_)
                  .GetDiskBlock(stripes[index].segment, stripes[index].blocks.end - 1) +
              1);
    }
    advance(step.end);
    if (!stripes.empty()) continue;
    PETAL_CO_ASSIGN_OR_RETURN(const uint64_t hole_end, co_await FindHoleEnd(block_count));
    advance(hole_end);
  }
  co_return absl::OkStatus();
}

Task<StatusOr<uint64_t>> Flattener::FindHoleEnd(uint64_t block_count) {
  const Geometry geometry(segment_count_);
  std::vector<std::pair<SegmentBlocks, Future<Payload>>> queries;
  geometry.ForEachSegment({next_block_, block_count}, [&](uint32_t segment, BlockRange blocks) {
    const SegmentBlocks part{segment, blocks};
    queries.emplace_back(part, ReadParent(IoOperation::kListExtents, part, kEmptyPrefixQuery));
  });
  uint64_t end = block_count;
  for (auto& query : queries) {
    Future<Payload>& answer = query.second;
    PETAL_CO_ASSIGN_OR_RETURN(const std::vector<uint8_t> payload, co_await answer);
    const SegmentBlocks part = query.first;
    end =
        std::min(end, geometry.GetDiskBlock(part.segment, GetEmptyPrefixEnd(payload, part.blocks)));
  }
  co_return end;
}

Task<StatusOr<std::vector<SegmentBlocks>>> Flattener::ListParentStripes(BlockRange disk_blocks) {
  const Geometry geometry(segment_count_);
  std::vector<std::pair<SegmentBlocks, Future<Payload>>> queries;
  geometry.ForEachSegment(disk_blocks, [&](uint32_t segment, BlockRange blocks) {
    queries.emplace_back(SegmentBlocks{segment, blocks},
                         ReadParent(IoOperation::kListExtents, {segment, blocks}));
  });
  std::map<uint64_t, SegmentBlocks> stripes;
  for (auto& query : queries) {
    Future<Payload>& listed = query.second;
    PETAL_CO_ASSIGN_OR_RETURN(const std::vector<uint8_t> extents, co_await listed);
    const uint32_t segment = query.first.segment;
    ForEachExtent(extents, query.first.blocks, [&](const IoExtent& extent) {
      Geometry(1).ForEachStripe(extent.blocks, [&](uint32_t, BlockRange blocks, uint64_t) {
        const uint64_t stripe = geometry.GetDiskBlock(segment, blocks.begin) / kStripeBlocks;
        stripes.try_emplace(stripe, SegmentBlocks{segment, blocks}).first->second.blocks.end =
            blocks.end;
      });
    });
  }
  std::vector<SegmentBlocks> parts;
  parts.reserve(stripes.size());
  for (const auto& [stripe, part] : stripes) parts.push_back(part);
  co_return parts;
}

Task<> Flattener::RunStripe(SegmentBlocks stripe, StatusCallback on_done) {
  Status status = co_await FillBlocks(stripe);
  if (absl::IsDataLoss(status)) {
    // The damaged blocks may need no fill.
    status = absl::OkStatus();
    for (uint64_t block = stripe.blocks.begin; block < stripe.blocks.end && status.ok(); ++block) {
      const SegmentBlocks part{stripe.segment, {block, block + 1}};
      status = co_await FillBlocks(part);
    }
  }
  on_done(status);
}

Task<Status> Flattener::FillBlocks(SegmentBlocks part) {
  while (part.blocks.GetCount() != 0) {
    const auto fill = std::make_shared<Fill>();
    fill->part = part;
    fill->ownership_period = pipeline_.GetOwnershipPeriod();
    fill->parent_data = co_await ReadParent(IoOperation::kRead, part);
    if (!absl::IsDataLoss(fill->parent_data.status()))
      PETAL_CO_RETURN_IF_ERROR(fill->parent_data.status());
    Future<Status> filled(loop_);
    Request& request = pipeline_.CreateRequest();
    request.kind = Request::Kind::kFill;
    request.offset =
        Geometry(segment_count_).GetDiskBlock(part.segment, part.blocks.begin) * kBlockSize;
    request.length = part.blocks.GetCount() * kBlockSize;
    request.admission_time = request.start_time;
    request.on_done = filled.GetSetter();
    request.fill = fill;
    pipeline_.Submit(request);
    const Status status = co_await filled;
    if (absl::IsUnavailable(status)) {
      co_await Sleep(loop_, kRestartDelay);
      continue;
    }
    PETAL_CO_RETURN_IF_ERROR(status);
    part.blocks.begin = fill->end_block;
  }
  co_return absl::OkStatus();
}

Future<Flattener::Payload> Flattener::ReadParent(IoOperation operation, SegmentBlocks part,
                                                 Layer base_layer) {
  Future<Payload> result(loop_);
  const auto on_done = [set_result = result.GetSetter()](const Status& status, ByteSpan payload) {
    set_result(status.ok() ? Payload(std::vector(payload.begin(), payload.end())) : status);
  };
  reader_.ReadParent(part.segment, {.operation = operation,
                                    .blocks = part.blocks,
                                    .on_done = on_done,
                                    .base_layer = base_layer});
  return result;
}

Task<> Flattener::CallLeader(pb::OwnerRequest::Action action, Status error) {
  pb::Request request;
  pb::OwnerRequest& message = *request.mutable_owner_request();
  message.set_action(action);
  message.set_disk(id_);
  message.set_generation(generation_);
  message.set_flatten_block(next_block_);
  // Below this level, a recovery keeps the position, and a fill keeps the tombstones that show the
  // recovered data. The unlink would turn both into zeros.
  if (start_feature_level_ < kFeatureLevelV07 && reader_.HasRecoveredAncestor()) {
    message.set_action(pb::OwnerRequest::ADVANCE_FLATTEN);
    message.clear_flatten_block();
    error = absl::FailedPreconditionError(
        "an ancestor has had a `disk recover`, so every node must first be upgraded to 0.7.0");
  }
  if (!error.ok()) *message.mutable_flatten_error() = Encode(error);
  while (true) {
    if (const auto channel = leader_.GetChannel()) {
      const CallResult result = co_await channel->Call(request, leader_.GetCallTimeout());
      if (result.ok()) co_return;
    }
    co_await Sleep(loop_, kLeaderRetryInterval);
  }
}

}  // namespace petal
