// The stages of a RequestPipeline that only the requests of a clone pass.

#include <algorithm>

#include "base/coverage.h"
#include "client/requests/request_pipeline.h"
#include "protocol/block_masks.h"

namespace petal {
namespace {

// Whiteouts also cover the parent's short holes, so that fragmented data takes few writes.
void AppendWhiteouts(BlockRange blocks, std::vector<BlockRange>& ranges) {
  if (!ranges.empty() && blocks.begin < ranges.back().end + kStripeBlocks) {
    blocks = {ranges.back().begin, std::max(ranges.back().end, blocks.end)};
    ranges.pop_back();
  }
  for (; blocks.begin < blocks.end; blocks.begin += kMaxWhiteoutBlocks) {
    ranges.push_back({blocks.begin, std::min(blocks.end, blocks.begin + kMaxWhiteoutBlocks)});
  }
}

}  // namespace

void RequestPipeline::FindWhiteouts(Request& request) {
  request.whiteouts.clear();
  ++request.pending_part_count;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    QueryParentData(request, segment, clone_reader_.ClipToParent(segment, blocks));
  });
  FinishPart(request, absl::OkStatus(), &RequestPipeline::FinishWhiteoutQuery);
}

void RequestPipeline::QueryParentData(Request& request, uint32_t segment, BlockRange blocks) {
  if (blocks.GetCount() == 0) return;
  ++request.pending_part_count;
  const BlockRange prefix{blocks.begin, std::min(blocks.end, blocks.begin + kMaxExtentQueryBlocks)};
  const auto on_done = [this, &request, segment, blocks, prefix](const Status& status,
                                                                 ByteSpan extents) {
    ForEachExtent(extents, prefix, [&](const IoExtent& extent) {
      AppendWhiteouts(extent.blocks, request.whiteouts[segment]);
    });
    if (status.ok()) QueryParentData(request, segment, {prefix.end, blocks.end});
    FinishPart(request, status, &RequestPipeline::FinishWhiteoutQuery);
  };
  clone_reader_.ReadParent(segment, {IoOperation::kListExtents, prefix, kTopLayer, on_done});
}

void RequestPipeline::FinishWhiteoutQuery(Request& request) {
  if (absl::IsCancelled(request.status)) {
    request.status = absl::OkStatus();
    request.whiteouts.clear();
  }
  if (!request.status.ok()) return Finish(request);
  if (request.whiteouts.empty() && NeedsHoleQuery(request)) return IssueHoleQuery(request);
  ClaimSpace(request);
}

void RequestPipeline::PrepareFill(Request& request) {
  const auto on_done = [this, &request](const Status& status, ByteSpan reply) {
    request.status = status.ok() ? request.fill->BuildPayload(reply) : status;
    if (request.status.ok() && !request.fill->payload.empty()) return IssueWrite(request);
    space_checker_.ReleaseClaims(request);
    Finish(request);
  };
  const SegmentBlocks& part = request.fill->part;
  segments_[part.segment].Read({IoOperation::kPrepareFill, part.blocks, kTopLayer, on_done});
}

void RequestPipeline::IssueFill(Request& request) {
  MarkCovered("client.fill");
  request.write_data = request.fill->payload;
  ++request.issued_part_count;
  segments_[request.fill->part.segment].Write(
      {.blocks = LoadStruct<FillHeader>(request.write_data).blocks,
       .data = request.write_data,
       .on_done = BeginWritePart(request),
       .request = &request,
       .operation = IoOperation::kFill});
}

// A fill changes no content, so it needs no definite outcome. The Flattener repeats it.
void RequestPipeline::FinishFill(Request& request) {
  space_checker_.ReleaseClaims(request);
  if (request.tenure != tenure_) request.status = absl::AbortedError("the disk changed its owner");
  FinishInLayerOrder(request);
}

Status Fill::BuildPayload(ByteSpan reply) {
  auto header = LoadStruct<FillHeader>(reply);
  const BlockRange blocks = header.blocks;
  if (blocks.begin < part.blocks.begin || blocks.begin > blocks.end ||
      blocks.end > part.blocks.end || blocks.end == part.blocks.begin) {
    return absl::InternalError(
        "a storage server has described other blocks than those of the fill");
  }
  end_block = blocks.end;
  payload.clear();
  header.absent_mask &= MakeBlockMask(blocks, blocks.begin);
  if (header.absent_mask == 0) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(parent_data.status());
  payload.assign(reply.begin(), reply.end());
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const uint64_t mask = MakeBlockMask({block, block + 1}, blocks.begin);
    const ByteSpan data =
        ByteSpan(*parent_data).subspan((block - part.blocks.begin) * kBlockSize, kBlockSize);
    if (std::ranges::all_of(data, [](uint8_t byte) { return byte == 0; }))
      header.absent_mask &= ~mask;
    if ((header.absent_mask & mask) != 0) payload.insert(payload.end(), data.begin(), data.end());
  }
  std::ranges::copy(GetStructBytes(header), payload.begin());
  if (header.absent_mask == 0) payload.clear();
  return absl::OkStatus();
}

}  // namespace petal
