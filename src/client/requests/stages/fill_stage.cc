#include "client/requests/stages/fill_stage.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/requests/stages/request_stages.h"
#include "protocol/block_masks.h"

namespace petal {
namespace {

Status MakeOwnerChangeError() { return absl::AbortedError("the disk changed its owner"); }

}  // namespace

void FillStage::PrepareFill(Request& request) {
  MarkCovered("client.fill_prepared");
  const auto on_done = [this, &request](const Status& status, ByteSpan reply) {
    request.status = status.ok() ? request.fill->BuildPayload(reply) : status;
    if (request.fill->ownership_period != stages_.replication.GetOwnershipPeriod()) {
      MarkCovered("client.fill_of_earlier_ownership_period");
      request.status = MakeOwnerChangeError();
    }
    if (request.status.ok() && !request.fill->payload.empty())
      return stages_.replication.IssueWrite(request);
    stages_.space.ReleaseClaims(request);
    stages_.ordering.Finish(request);
  };
  const SegmentBlocks& part = request.fill->part;
  segments_[part.segment].Read({IoOperation::kPrepareFill, part.blocks, kTopLayer, on_done});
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
