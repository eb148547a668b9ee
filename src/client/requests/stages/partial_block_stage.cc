#include "client/requests/stages/partial_block_stage.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/coverage.h"
#include "client/requests/partial_blocks.h"
#include "client/requests/stages/request_stages.h"

namespace petal {

void PartialBlockStage::ReadEdges(Request& request) {
  if ((request.offset | request.length) % kBlockSize == 0)
    return stages_.replication.IssueWrite(request);
  request.edge_blocks.assign(2 * kBlockSize, 0);
  request.sends_patches = CanSendPatches(request);
  if (request.sends_patches) return MergeEdges(request);
  ++request.pending_part_count;
  ForEachEdge(request, [&](uint64_t disk_block, MutableByteSpan buffer) {
    // The bytes beyond the disk's end are zeros, so this replaces even a damaged last block.
    if (request.offset <= disk_block * kBlockSize && request.offset + request.length == disk_size_)
      return;
    ++request.pending_part_count;
    stages_.read.ReadBlock(disk_block,
                           [this, &request, buffer](const Status& status, ByteSpan data) {
                             std::copy(data.begin(), data.end(), buffer.begin());
                             if (request.FinishPart(status)) MergeEdges(request);
                           });
  });
  if (request.FinishPart(absl::OkStatus())) MergeEdges(request);
}

bool PartialBlockStage::CanSendPatches(const Request& request) const {
  // A trim needs the content to tell whether the block becomes a hole.
  bool can_send = request.kind == Request::Kind::kWrite && !clone_reader_.HasParent() &&
                  (request.offset + request.length != disk_size_ || disk_size_ % kBlockSize == 0);
  ForEachEdgeIndex(request, [&](uint64_t disk_block, uint64_t) {
    can_send = can_send && segments_[geometry_.GetSegmentIndex(disk_block)].AcceptsPatches();
  });
  if (request.GetBlocks().GetCount() == 1) {
    // MergeWaitingRequests needs the content too.
    stages_.ordering.GetLock().VisitWaiters(request,
                                            [&](const Request&) { return can_send = false; });
  }
  return can_send;
}

void PartialBlockStage::MergeEdges(Request& request) {
  if (!request.status.ok()) {
    stages_.space.ReleaseClaims(request);
    return stages_.ordering.Finish(request);
  }
  ForEachEdge(request, [&](uint64_t disk_block, MutableByteSpan buffer) {
    ApplyToBlock(request, disk_block, buffer);
  });
  stages_.replication.IssueWrite(request);
}

// Requests for one block would otherwise take a round trip each, and if they arrived faster, their
// queue would grow until it stalled the disk. They all take effect at once: only the block's final
// content is sent, and each read gets the content that the writes before it left. Sending every
// write would break ReplayTail, which needs the writes in flight not to overlap.
void PartialBlockStage::MergeWaitingRequests(Request& request) {
  const BlockRange blocks = request.GetBlocks();
  if (request.kind != Request::Kind::kWrite || blocks.GetCount() != 1) return;
  const bool is_whole = request.length == kBlockSize;
  request.unmerged_data = request.write_data;
  stages_.ordering.GetLock().VisitWaiters(request, [&](Request& waiter) {
    // A request that this one has overtaken is in progress, and may finish first.
    if (waiter.is_started || waiter.GetBlocks() != blocks) return false;
    if (waiter.kind == Request::Kind::kRead) {
      MarkCovered("client.forward_to_read");
      const ByteSpan content = is_whole ? request.write_data : request.edge_blocks;
      std::memcpy(waiter.read_buffer.data(), &content[waiter.offset % kBlockSize], waiter.length);
    } else if (waiter.kind != Request::Kind::kWrite || (waiter.length == kBlockSize) != is_whole ||
               stages_.confirmation.CheckRequester(waiter) != Requester::State::kOpen) {
      return false;
    } else if (is_whole) {
      MarkCovered("client.coalesce_writes");
      request.write_data = waiter.write_data;
    } else {
      MarkCovered("client.merge_writes");
      ApplyToBlock(waiter, blocks.begin, request.edge_blocks);
    }
    waiter.is_merged = true;
    request.merged_requests.push_back(&waiter);
    return true;
  });
}

void UnmergeRequests(Request& request) {
  if (!request.merged_requests.empty()) request.write_data = request.unmerged_data;
  for (Request* merged : std::exchange(request.merged_requests, {})) merged->is_merged = false;
}

}  // namespace petal
