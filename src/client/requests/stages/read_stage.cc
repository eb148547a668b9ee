#include "client/requests/stages/read_stage.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "client/requests/partial_blocks.h"
#include "client/requests/stages/request_stages.h"
#include "protocol/range_set.h"

namespace petal {
namespace {

SegmentRead MakeClientRead(const Request& request, BlockRange blocks,
                           SegmentRead::DoneCallback on_done) {
  const bool is_read = request.kind == Request::Kind::kRead;
  return {.operation = is_read ? IoOperation::kRead : IoOperation::kListExtents,
          .blocks = blocks,
          .layer = request.layer,
          .on_done = std::move(on_done),
          .may_be_withdrawn = request.layer == kTopLayer,
          .request_id = request.id};
}

}  // namespace

void ReadStage::IssueRead(Request& request) {
  ForEachTransfer(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks, uint64_t) {
    IssuePart(request, {segment, blocks});
  });
}

void ReadStage::IssueExtentQuery(Request& request) {
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    if (!request.queries_parent) return IssuePart(request, {segment, blocks});
    IssuePart(request, {segment, clone_reader_.ClipToParent(segment, blocks)},
              &CloneReader::ReadParent);
  });
}

// No write has overtaken the request on a block that awaited the disk's own replicas, so only those
// blocks are read as usual.
void ReadStage::ResumeRead(Request& request) {
  MarkCovered("client.resume_overtaken_read");
  const ReadProgress progress = *std::exchange(request.restored_buffers->read_progress, {});
  *request.allocated = progress.allocated;
  std::map<uint32_t, RangeSet> own_blocks;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    own_blocks[segment].Add(blocks);
  });
  for (const SegmentBlocks& part : request.finished_parts)
    own_blocks[part.segment].Remove(part.blocks);
  for (const SegmentBlocks& part : progress.parent_parts) {
    own_blocks[part.segment].Remove(part.blocks);
    IssuePart(request, part, &CloneReader::ResumeParentRead);
  }
  const auto issue_own_parts = [&](uint32_t segment, BlockRange blocks, uint64_t = 0) {
    const RangeSet& own = own_blocks[segment];
    for (const BlockRange part : own.ListRanges(blocks, own.GetRangeCount()))
      IssuePart(request, {segment, part});
  };
  if (request.kind == Request::Kind::kRead) {
    ForEachTransfer(request.GetBlocks(), issue_own_parts);
  } else {
    geometry_.ForEachSegment(request.GetBlocks(), issue_own_parts);
  }
  // The clone's own extents may cover all that a query has yet to get from the parent.
  if (request.pending_part_count == 0) IssuePart(request, {});
}

void ReadStage::IssuePart(Request& request, SegmentBlocks part, ReadMethod method) {
  ++request.pending_part_count;
  const auto on_done = [this, &request, part](const Status& status, ByteSpan payload) {
    if (request.kind == Request::Kind::kExtents) {
      AppendExtents(part, payload, *request.allocated);
    } else if (status.ok()) {
      CopyData(request, part, payload, request.read_buffer);
    }
    if (request.FinishPart(status)) return FinishRead(request);
    request.finished_parts.push_back(part);
  };
  if (part.blocks.GetCount() == 0)
    return context_.Post([on_done] { on_done(absl::OkStatus(), {}); });
  (clone_reader_.*method)(part.segment, MakeClientRead(request, part.blocks, on_done));
}

void ReadStage::CopyData(const Request& request, SegmentBlocks part, ByteSpan data,
                         MutableByteSpan read_buffer) const {
  if (data.empty()) return;
  const uint64_t disk_block = geometry_.GetDiskBlock(part.segment, part.blocks.begin);
  const Overlap overlap = GetOverlap(request, {disk_block, disk_block + data.size() / kBlockSize});
  std::memcpy(&read_buffer[overlap.request_offset], &data[overlap.blocks_offset], overlap.length);
}

void ReadStage::AppendExtents(SegmentBlocks part, ByteSpan payload,
                              std::vector<BlockRange>& allocated) const {
  ForEachExtent(payload, part.blocks, [&](const IoExtent& extent) {
    if (extent.is_whiteout == 0) AppendDiskBlocks({part.segment, extent.blocks}, allocated);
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
  request.finished_parts.clear();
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
