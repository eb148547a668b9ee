// The part of RequestPipeline that serves Disk::GetChanges.

#include <algorithm>

#include "client/requests/request_pipeline.h"

namespace petal {

// Two layers of a clone differ only in the clone's own records, so no parent is asked.
void RequestPipeline::IssueChangeQuery(Request& request) {
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    ++request.pending_part_count;
    const auto on_done = [this, &request, segment, blocks](const Status& status, ByteSpan payload) {
      FinishPart(
          request,
          status.ok() ? AddChanges(*request.change_query, {segment, blocks}, payload) : status,
          &RequestPipeline::Finish);
    };
    segments_[segment].Read({.operation = IoOperation::kListExtents,
                             .blocks = blocks,
                             .layer = request.layer,
                             .on_done = on_done,
                             .base_layer = request.change_query->base_layer});
  });
}

Status RequestPipeline::AddChanges(ChangeQuery& query, SegmentBlocks part, ByteSpan payload) const {
  if (payload.empty()) return absl::NotFoundError("the older snapshot was deleted");
  const uint64_t end = std::clamp(LoadStruct<IoExtent>(payload.last(sizeof(IoExtent))).blocks.end,
                                  part.blocks.begin + 1, part.blocks.end);
  query.end_block = std::min(query.end_block, geometry_.GetDiskBlock(part.segment, end));
  uint64_t block_count = 0;
  ForEachExtent(payload, {part.blocks.begin, end}, [&](const IoExtent& extent) {
    block_count += extent.blocks.GetCount();
    if (block_count > kMaxChangedBlocks) return;
    AppendDiskBlocks({part.segment, extent.blocks},
                     extent.is_whiteout != 0 ? query.zeroed : query.written);
  });
  if (block_count <= kMaxChangedBlocks) return absl::OkStatus();
  return absl::InternalError("a storage server has listed too many changed blocks");
}

}  // namespace petal
