#include "client/requests/stages/fill_stage.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/requests/stages/request_stages.h"
#include "protocol/block_masks.h"
#include "protocol/fill_rules.h"

namespace petal {
namespace {

// A fill that every replica refuses to prepare releases its blocks after this time.
constexpr Duration kPreparationTimeout = 500ms;

Status MakeOwnerChangeError() { return absl::AbortedError("the disk changed its owner"); }

void ScheduleWithdrawal(Timer& timer, Segment& segment, BlockRange blocks) {
  timer.Start(kPreparationTimeout, [&timer, &segment, blocks] {
    ScheduleWithdrawal(timer, segment, blocks);
    segment.WithdrawRefusedReads(blocks);
  });
}

}  // namespace

void FillStage::PrepareFill(Request& request) {
  MarkCovered("client.fill_prepared");
  const SegmentBlocks& part = request.fill->part;
  auto timer = std::make_unique<Timer>(context_.GetLoop());
  ScheduleWithdrawal(*timer, segments_[part.segment], part.blocks);
  auto on_done = [this, &request, timer = std::move(timer)](const Status& status, ByteSpan reply) {
    request.status = CompletePreparation(request, status, reply);
    if (request.status.ok() && !request.fill->payload.empty())
      return stages_.replication.IssueWrite(request);
    stages_.space.ReleaseClaims(request);
    stages_.ordering.Finish(request);
  };
  segments_[part.segment].Read({.operation = IoOperation::kPrepareFill,
                                .blocks = part.blocks,
                                .on_done = std::move(on_done),
                                .may_be_withdrawn = true});
}

Status FillStage::CompletePreparation(const Request& request, const Status& status,
                                      ByteSpan reply) {
  if (request.fill->ownership_period != stages_.replication.GetOwnershipPeriod()) {
    MarkCovered("client.fill_of_earlier_ownership_period");
    return MakeOwnerChangeError();
  }
  if (!clone_reader_.HasParent()) {
    // An earlier trim may have left no whiteouts.
    MarkCovered("client.fill_after_unlink");
    return absl::AbortedError("the parent was unlinked");
  }
  Fill& fill = *request.fill;
  if (absl::IsCancelled(status)) {
    MarkCovered("client.fill_postponed");
    return absl::UnavailableError("no replica has prepared the fill in time");
  }
  PETAL_RETURN_IF_ERROR(status);
  const SegmentConfig& config = segments_[fill.part.segment].GetView().config;
  if (!MaySendFill(config, context_.GetFeatureLevel()))
    return absl::UnavailableError("the segment is degraded, and the cluster is not upgraded");
  return fill.BuildPayload(reply, MaySkipFill(config));
}

void FillStage::IssueFill(Request& request) {
  MarkCovered("client.fill");
  request.write_data = request.fill->payload;
  ++request.issued_part_count;
  segments_[request.fill->part.segment].Write(
      {.blocks = LoadStruct<FillHeader>(request.write_data).blocks,
       .data = request.write_data,
       .on_done = stages_.replication.BeginWritePart(request),
       .request = &request,
       .operation = IoOperation::kFill});
}

// A fill changes no content, so it needs no definite outcome. The Flattener repeats it.
void FillStage::FinishFill(Request& request) {
  stages_.space.ReleaseClaims(request);
  if (request.ownership_period != stages_.replication.GetOwnershipPeriod())
    request.status = MakeOwnerChangeError();
  stages_.cut.FinishInLayerOrder(request);
}

Status Fill::BuildPayload(ByteSpan reply, bool may_skip) {
  auto header = LoadStruct<FillHeader>(reply);
  const BlockRange blocks = header.blocks;
  if (blocks.begin < part.blocks.begin || blocks.begin > blocks.end ||
      blocks.end > part.blocks.end || blocks.end == part.blocks.begin) {
    return absl::InternalError(
        "a storage server has described other blocks than those of the fill");
  }
  // The server had an earlier config or feature level.
  if (!may_skip && blocks.begin != part.blocks.begin)
    return absl::UnavailableError("the reply omits blocks that may have one copy");
  end_block = blocks.end;
  header.absent_mask &= MakeBlockMask(blocks, blocks.begin);
  if (header.absent_mask != 0) PETAL_RETURN_IF_ERROR(parent_data.status());
  payload.assign(reply.begin(), reply.end());
  for (uint64_t block = blocks.begin; block < blocks.end && header.absent_mask != 0; ++block) {
    const uint64_t mask = MakeBlockMask({block, block + 1}, blocks.begin);
    const ByteSpan data =
        ByteSpan(*parent_data).subspan((block - part.blocks.begin) * kBlockSize, kBlockSize);
    if (std::ranges::all_of(data, [](uint8_t byte) { return byte == 0; }))
      header.absent_mask &= ~mask;
    if ((header.absent_mask & mask) != 0) payload.insert(payload.end(), data.begin(), data.end());
  }
  std::ranges::copy(GetStructBytes(header), payload.begin());
  if (header.absent_mask == 0 && may_skip) payload.clear();
  return absl::OkStatus();
}

}  // namespace petal
