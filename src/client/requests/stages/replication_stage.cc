#include "client/requests/stages/replication_stage.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "client/clones/parent_holes.h"
#include "client/requests/partial_blocks.h"
#include "client/requests/stages/request_stages.h"

namespace petal {
namespace {

// Returns the part of `blocks` in `stripe`, which may be empty.
BlockRange GetStripeBlocks(uint64_t stripe, BlockRange blocks) {
  return {std::clamp(stripe * kStripeBlocks, blocks.begin, blocks.end),
          std::clamp((stripe + 1) * kStripeBlocks, blocks.begin, blocks.end)};
}

// Calls function(blocks, operation) for the parts into which `request` splits a zeroing of
// `blocks`. `parent_end` is the end of those that lie within a clone's parent.
template <typename Function>
void ForEachZeroOperation(const Request& request, uint32_t segment, BlockRange blocks,
                          uint64_t parent_end, Function function) {
  const auto emit_up_to = [&](uint64_t end, IoOperation operation) {
    end = std::min(end, blocks.end);
    if (end > blocks.begin) function(BlockRange{std::exchange(blocks.begin, end), end}, operation);
  };
  if (const auto ranges = request.whiteouts.find(segment); ranges != request.whiteouts.end()) {
    for (const BlockRange whiteouts : ranges->second) {
      MarkCovered("client.whiteout");
      emit_up_to(whiteouts.begin, IoOperation::kZero);
      emit_up_to(whiteouts.end, IoOperation::kWhiteout);
    }
  }
  // A write does not wait for the parent, so it hides all of it but the holes that are known.
  const auto hide_up_to = [&](uint64_t end) {
    while (blocks.begin < std::min(end, parent_end)) {
      MarkCovered("client.whiteout_of_repeated_zeros");
      emit_up_to(std::min({end, parent_end, blocks.begin + kMaxWhiteoutBlocks}),
                 IoOperation::kWhiteout);
    }
  };
  if (request.parent_holes != nullptr) {
    for (const BlockRange hole : request.parent_holes->GetHoles(segment)) {
      hide_up_to(hole.begin);
      emit_up_to(hole.end, IoOperation::kZero);
    }
  }
  if (request.kind != Request::Kind::kZero) hide_up_to(blocks.end);
  emit_up_to(blocks.end, IoOperation::kZero);
}

void MarkMissing(uint32_t segment, const SegmentWrite& write) {
  write.request->missing_parts.push_back({segment, write.blocks});
  --write.request->issued_part_count;
}

}  // namespace

void ReplicationStage::IssueWrite(Request& request) {
  if (!request.was_withdrawn) {
    // Another gateway or request may have changed its blocks, or a new snapshot may share them.
    if (request.ownership_period != ownership_period_ ||
        request.claim_layer != stages_.cut.GetHeadLayer() ||
        (request.issued_part_count != 0 && request.issue_layer != stages_.cut.GetHeadLayer())) {
      stages_.space.ReleaseClaims(request);
      return stages_.ordering.Start(request);
    }
    stages_.partial_block.MergeWaitingRequests(request);
    request.issue_layer = stages_.cut.GetHeadLayer();
    stages_.cut.AddWrite(request);
  }
  if (request.kind == Request::Kind::kFill) return stages_.fill.IssueFill(request);
  const absl::Cleanup clear_missing_parts = [&request] { request.missing_parts.clear(); };
  const bool is_zero = request.kind == Request::Kind::kZero;
  ForEachEdge(request, [&](uint64_t disk_block, ByteSpan data) {
    if (request.sends_patches) return IssuePatch(request, disk_block, data);
    const bool is_hole =
        is_zero && std::all_of(data.begin(), data.end(), [](uint8_t byte) { return byte == 0; });
    IssueBlocks(request, {disk_block, disk_block + 1}, is_hole ? ByteSpan() : data);
  });
  const BlockRange whole{DivideRoundingUp(request.offset, kBlockSize),
                         (request.offset + request.length) / kBlockSize};
  if (whole.begin >= whole.end) return;
  if (request.RepeatsZeros()) {
    request.unissued_blocks = whole;
    request.are_unissued_blocks_zeroed = false;
    if (clone_reader_.HasParent()) {
      request.parent_holes = std::make_shared<ParentHoles>();
      geometry_.ForEachSegment(whole, [&](uint32_t segment, BlockRange blocks) {
        request.parent_holes->StartQuery(clone_reader_, segment, blocks);
      });
    }
    return IssueRepeatedZeros(request);
  }
  const Overlap part = GetOverlap(request, whole);
  IssueBlocks(request, whole,
              is_zero ? ByteSpan() : request.write_data.subspan(part.request_offset, part.length));
}

StatusCallback ReplicationStage::BeginWritePart(Request& request) {
  ++request.pending_part_count;
  return [this, &request](const Status& status) {
    if (request.FinishPart(status)) FinishWrite(request);
  };
}

void ReplicationStage::IssuePatch(Request& request, uint64_t disk_block, ByteSpan edge_block) {
  const uint32_t segment = geometry_.GetSegmentIndex(disk_block);
  const uint64_t block = geometry_.CountSegmentBlocks(segment, disk_block);
  const BlockRange blocks{block, block + 1};
  const auto contains_block = [&](const SegmentBlocks& part) {
    return part.segment == segment && HaveCommonBlock(part.blocks, blocks);
  };
  if (!request.missing_parts.empty() && std::ranges::none_of(request.missing_parts, contains_block))
    return;
  const Overlap bytes = GetOverlap(request, {disk_block, disk_block + 1});
  ++request.issued_part_count;
  segments_[segment].Write({blocks, request.layer,
                            edge_block.subspan(bytes.blocks_offset, bytes.length),
                            BeginWritePart(request), &request, IoOperation::kPatch,
                            static_cast<uint32_t>(bytes.blocks_offset)});
}

void ReplicationStage::IssueBlocks(Request& request, BlockRange blocks, ByteSpan data) {
  const auto write = [&](uint32_t segment, BlockRange part, ByteSpan part_data) {
    const auto send = [&](BlockRange range, IoOperation operation) {
      ++request.issued_part_count;
      segments_[segment].Write(
          {range, request.layer, part_data, BeginWritePart(request), &request, operation});
    };
    if (!part_data.empty()) return send(part, IoOperation::kWrite);
    ForEachZeroOperation(request, segment, part, clone_reader_.ClipToParent(segment, part).end,
                         send);
  };
  const auto issue = [&](uint32_t segment, BlockRange part, ByteSpan part_data) {
    if (request.missing_parts.empty()) return write(segment, part, part_data);
    for (const SegmentBlocks& missing : request.missing_parts) {
      if (missing.segment != segment || !HaveCommonBlock(part, missing.blocks)) continue;
      const BlockRange common{std::max(part.begin, missing.blocks.begin),
                              std::min(part.end, missing.blocks.end)};
      const uint64_t offset = (common.begin - part.begin) * kBlockSize;
      write(segment, common,
            data.empty() ? data : part_data.subspan(offset, common.GetCount() * kBlockSize));
    }
  };
  if (data.empty()) {
    return geometry_.ForEachSegment(
        blocks, [&](uint32_t segment, BlockRange part) { issue(segment, part, {}); });
  }
  ForEachTransfer(blocks, [&](uint32_t segment, BlockRange part, uint64_t disk_block) {
    issue(segment, part,
          data.subspan((disk_block - blocks.begin) * kBlockSize, part.GetCount() * kBlockSize));
  });
}

void ReplicationStage::IssueRemainingBlocks(Request& request, BlockRange blocks, ByteSpan zeros) {
  for (const uint64_t stripe : request.early_stripes) {
    const BlockRange early = GetStripeBlocks(stripe, blocks);
    if (early.GetCount() == 0) continue;
    IssueBlocks(request, {blocks.begin, early.begin}, zeros);
    blocks.begin = early.end;
  }
  IssueBlocks(request, blocks, zeros);
}

bool ReplicationStage::IssueEarlyStripes(Request& request, BlockRange blocks) {
  uint64_t issued_bytes = 0;
  for (uint64_t stripe = blocks.begin / kStripeBlocks; stripe * kStripeBlocks < blocks.end;
       ++stripe) {
    const BlockRange early = GetStripeBlocks(stripe, request.unissued_blocks);
    if (early.GetCount() == 0 || request.early_stripes.contains(stripe)) continue;
    if (issued_bytes >= request.write_data.size()) return false;
    issued_bytes += early.GetCount() * kBlockSize;
    request.early_stripes.insert(stripe);
    IssueBlocks(request, early, request.write_data);
  }
  return true;
}

void ReplicationStage::IssueRepeatedZeros(Request& request) {
  BlockRange& unissued = request.unissued_blocks;
  const uint64_t count = std::min(unissued.GetCount(), request.write_data.size() / kBlockSize);
  unissued.begin += count;
  IssueRemainingBlocks(request, {unissued.begin - count, unissued.begin}, request.write_data);
}

// A snapshot must contain all or none of the request, and its cut must not wait for gigabytes. The
// remaining blocks are therefore zeroed below the cut, and allocated above it.
void ReplicationStage::ContinueRepeatedZeros(Request& request) {
  stages_.space.GetChecker().LimitClaims(request, request.unissued_blocks);
  if (request.layer == stages_.cut.GetHeadLayer()) return IssueRepeatedZeros(request);
  if (!std::exchange(request.are_unissued_blocks_zeroed, true)) {
    MarkCovered("client.cut_during_repeated_zeros");
    stages_.space.GetChecker().ReserveBlocks(request, request.unissued_blocks);
    return IssueRemainingBlocks(request, request.unissued_blocks, {});
  }
  stages_.cut.AddWrite(request);
  IssueRepeatedZeros(request);
  stages_.cut.RemoveOlderWrite();
}

// The write was issued in an earlier ownership period, and each part is stored or in
// `missing_parts`.
void ReplicationStage::ResumeWrite(Request& request) {
  stages_.space.ReleaseClaims(request);
  // These keep no record of all the parts that they have yet to store.
  if (request.was_withdrawn || request.RepeatsZeros()) {
    request.status = MakeTakeoverError();
    return stages_.cut.FinishInLayerOrder(request);
  }
  MarkCovered("client.resume_write");
  request.may_be_overwritten = request.issued_part_count != 0;
  if (request.issued_part_count == 0) UnmergeRequests(request);
  const bool is_in_head_layer =
      std::exchange(request.layer, kTopLayer) == stages_.cut.GetHeadLayer();
  if (is_in_head_layer) stages_.cut.RemoveHeadWrite();
  stages_.ordering.Start(request);
  if (!is_in_head_layer) stages_.cut.RemoveOlderWrite();
}

void ReplicationStage::FinishWrite(Request& request) {
  if (request.kind == Request::Kind::kFill) return stages_.fill.FinishFill(request);
  if (request.status.ok() && request.ownership_period != ownership_period_)
    return ResumeWrite(request);
  BlockRange& unissued = request.unissued_blocks;
  // The next step must issue at least one part.
  while (request.early_stripes.erase(unissued.begin / kStripeBlocks) != 0)
    unissued.begin = GetStripeBlocks(unissued.begin / kStripeBlocks, unissued).end;
  if (request.status.ok() && unissued.GetCount() != 0) return ContinueRepeatedZeros(request);
  stages_.space.ReleaseClaims(request);
  if (request.status.code() == StatusCode::kResourceExhausted)
    return stages_.space.RestartWrite(request);
  stages_.cut.FinishInLayerOrder(request);
}

void ReplicationStage::WithdrawWrites(uint32_t segment) {
  std::deque<SegmentWrite> writes = segments_[segment].TakeWrites();
  if (!writes.empty()) ++writes.front().request->refusal_count;
  for (SegmentWrite& write : writes) {
    if (write.request->may_be_overwritten) MarkMissing(segment, write);
    write.on_done(absl::ResourceExhaustedError("the segment has no space"));
  }
}

void ReplicationStage::EndOwnershipPeriod() {
  ++ownership_period_;
  for (Segment& segment : segments_) segment.SuspendWrites();
}

void ReplicationStage::ResolveWrites(uint32_t segment) {
  if (!segments_[segment].HasFinalOutcomes()) return;
  for (SegmentWrite& write : segments_[segment].TakeWrites()) {
    if (write.request->ownership_period == ownership_period_) {
      // It was issued while the others waited for a repair, and has not been sent.
      segments_[segment].Write(std::move(write));
      continue;
    }
    using enum SegmentWrite::Outcome;
    if (write.outcome == kNotStored) MarkMissing(segment, write);
    const bool can_continue = write.outcome == kNotStored || write.outcome == kStored;
    if (!can_continue) MarkCovered("client.unresolved_write");
    write.on_done(can_continue ? absl::OkStatus() : MakeTakeoverError());
  }
}

}  // namespace petal
