#include "client/requests/stages/read_stage.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "client/requests/partial_blocks.h"
#include "client/requests/stages/request_stages.h"

namespace petal {
namespace {

SegmentRead MakeClientRead(const Request& request, BlockRange blocks,
                           SegmentRead::DoneCallback on_done) {
  const bool is_read = request.kind == Request::Kind::kRead;
  return {.operation = is_read ? IoOperation::kRead : IoOperation::kListExtents,
          .blocks = blocks,
          .layer = request.layer,
          .on_done = std::move(on_done),
          .may_be_withdrawn = request.layer == kTopLayer};
}

}  // namespace

void ReadStage::IssueRead(Request& request) {
  ForEachTransfer(
      request.GetBlocks(), [&](uint32_t segment, BlockRange blocks, uint64_t disk_block) {
        ++request.pending_part_count;
        const auto on_done = [this, &request, disk_block](const Status& status, ByteSpan data) {
          if (status.ok()) {
            const Overlap part =
                GetOverlap(request, {disk_block, disk_block + data.size() / kBlockSize});
            std::memcpy(&request.read_buffer[part.request_offset], &data[part.blocks_offset],
                        part.length);
          }
          if (request.FinishPart(status)) FinishRead(request);
        };
        clone_reader_.Read(segment, MakeClientRead(request, blocks, on_done));
      });
}

void ReadStage::IssueExtentQuery(Request& request) {
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    ++request.pending_part_count;
    const auto on_done = [this, &request, segment, blocks](const Status& status, ByteSpan payload) {
      ForEachExtent(payload, blocks, [&](const IoExtent& extent) {
        AppendDiskBlocks({segment, extent.blocks}, *request.allocated);
      });
      if (request.FinishPart(status)) FinishRead(request);
    };
    if (!request.queries_parent)
      return clone_reader_.Read(segment, MakeClientRead(request, blocks, on_done));
    blocks = clone_reader_.ClipToParent(segment, blocks);
    if (blocks.GetCount() == 0) return context_.Post([on_done] { on_done(absl::OkStatus(), {}); });
    clone_reader_.ReadParent(segment, MakeClientRead(request, blocks, on_done));
  });
}

// A segment's consecutive stripes are not consecutive on the disk.
void ReadStage::AppendDiskBlocks(SegmentBlocks part, std::vector<BlockRange>& disk_blocks) const {
  Geometry(1).ForEachStripe(part.blocks, [&](uint32_t, BlockRange blocks, uint64_t) {
    const uint64_t disk_block = geometry_.GetDiskBlock(part.segment, blocks.begin);
    disk_blocks.push_back({disk_block, disk_block + blocks.GetCount()});
  });
}

void ReadStage::FinishRead(Request& request) {
  if (!absl::IsCancelled(request.status)) return stages_.ordering.Finish(request);
  request.status = absl::OkStatus();
  if (request.allocated != nullptr) request.allocated->clear();
  stages_.ordering.Start(request);
}

// Two layers of a clone differ only in the clone's own records, so no parent is asked.
void ReadStage::IssueChangeQuery(Request& request) {
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    ++request.pending_part_count;
    const auto on_done = [this, &request, segment, blocks](const Status& status, ByteSpan payload) {
      if (request.FinishPart(
              status.ok() ? AddChanges(*request.change_query, {segment, blocks}, payload) : status))
        stages_.ordering.Finish(request);
    };
    segments_[segment].Read({.operation = IoOperation::kListExtents,
                             .blocks = blocks,
                             .layer = request.layer,
                             .on_done = on_done,
                             .base_layer = request.change_query->base_layer});
  });
}

Status ReadStage::AddChanges(ChangeQuery& query, SegmentBlocks part, ByteSpan payload) const {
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

void ReadStage::ReadBlock(uint64_t disk_block, SegmentRead::DoneCallback on_done) {
  const uint32_t segment = geometry_.GetSegmentIndex(disk_block);
  const uint64_t block = geometry_.CountSegmentBlocks(segment, disk_block);
  clone_reader_.Read(segment,
                     {IoOperation::kRead, {block, block + 1}, kTopLayer, std::move(on_done)});
}

}  // namespace petal
