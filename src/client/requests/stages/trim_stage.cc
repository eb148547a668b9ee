#include "client/requests/stages/trim_stage.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "base/coverage.h"
#include "client/requests/stages/request_stages.h"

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

void TrimStage::PrepareTrim(Request& request) {
  if (clone_reader_.HasParent()) return FindWhiteouts(request);
  if (NeedsHoleQuery(request)) return IssueHoleQuery(request);
  stages_.space.ClaimSpace(request);
}

// A replica that lacks older data keeps a tombstone for each zeroed range, so scattered trims would
// take space in proportion to the disk's virtual size. Zeroing a hole changes nothing, and is not
// sent then. A range that is too long for one query is sent: its tombstones are one run. So is
// any trim of a hole that only one server may have.
bool TrimStage::NeedsHoleQuery(const Request& request) const {
  const auto has_gap = [](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && (!entry.IsCurrent() || entry.IsMerging());
  };
  bool keeps_tombstones = false;
  bool must_send = false;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    must_send |= blocks.GetCount() > kMaxExtentQueryBlocks;
    const SegmentView& view = segments_[segment].GetView();
    keeps_tombstones |= std::ranges::any_of(view.config.replicas, has_gap);
  });
  return keeps_tombstones && !must_send && HasSecondCopyOfHoles(request);
}

// A trim that an earlier owner left on one replica is a hole there, so only this owner's configs
// count. A seal, which every change of owner needs, ends the state kReplaced.
bool TrimStage::HasSecondCopyOfHoles(const Request& request) const {
  bool has_second_copy = true;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange /*blocks*/) {
    const SegmentView& view = segments_[segment].GetView();
    const SegmentConfig& config = view.config;
    if (config.is_covered && std::ranges::any_of(config.replicas, &ReplicaEntry::IsReplaced))
      return;
    std::set<std::string_view> servers;
    for (const ReplicaEntry& entry : config.replicas) {
      if (entry.IsCurrent())
        servers.insert(context_.GetLink(view.GetAddress(entry)).GetServerName());
    }
    has_second_copy &= servers.size() >= kMinCopyCount;
  });
  return has_second_copy;
}

// Another gateway learns of this owner's writes only from SegmentConfig::base, and needs that to
// refuse a proxy's abandoned write. A segment's first trim in a generation is therefore sent.
bool TrimStage::HasWrittenAllSegments(const Request& request) const {
  bool has_written = true;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange /*blocks*/) {
    has_written &= segments_[segment].HasWrittenInGeneration();
  });
  return has_written;
}

void TrimStage::IssueHoleQuery(Request& request) {
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    ++request.pending_part_count;
    const auto on_done = [this, &request](const Status& status, ByteSpan extents) {
      request.covers_data |= !extents.empty();
      if (request.FinishPart(status)) FinishHoleQuery(request);
    };
    segments_[segment].Read({IoOperation::kListExtents, blocks, kTopLayer, on_done});
  });
}

void TrimStage::FinishHoleQuery(Request& request) {
  if (!request.status.ok()) return stages_.ordering.Finish(request);
  if (request.covers_data || !HasWrittenAllSegments(request) ||
      request.ownership_period != stages_.replication.GetOwnershipPeriod())
    return stages_.space.ClaimSpace(request);
  MarkCovered("client.skip_zero_of_hole");
  stages_.ordering.Finish(request);
}

void TrimStage::FindWhiteouts(Request& request) {
  request.whiteouts.clear();
  ++request.pending_part_count;
  geometry_.ForEachSegment(request.GetBlocks(), [&](uint32_t segment, BlockRange blocks) {
    QueryParentData(request, segment, clone_reader_.ClipToParent(segment, blocks));
  });
  if (request.FinishPart(absl::OkStatus())) FinishWhiteoutQuery(request);
}

void TrimStage::QueryParentData(Request& request, uint32_t segment, BlockRange blocks) {
  if (blocks.GetCount() == 0) return;
  ++request.pending_part_count;
  const BlockRange prefix{blocks.begin, std::min(blocks.end, blocks.begin + kMaxExtentQueryBlocks)};
  const auto on_done = [this, &request, segment, blocks, prefix](const Status& status,
                                                                 ByteSpan extents) {
    ForEachExtent(extents, prefix, [&](const IoExtent& extent) {
      AppendWhiteouts(extent.blocks, request.whiteouts[segment]);
    });
    if (status.ok()) QueryParentData(request, segment, {prefix.end, blocks.end});
    if (request.FinishPart(status)) FinishWhiteoutQuery(request);
  };
  clone_reader_.ReadParent(segment, {IoOperation::kListExtents, prefix, kTopLayer, on_done});
}

void TrimStage::FinishWhiteoutQuery(Request& request) {
  if (absl::IsCancelled(request.status)) {
    request.status = absl::OkStatus();
    request.whiteouts.clear();
  }
  if (!request.status.ok()) return stages_.ordering.Finish(request);
  if (request.whiteouts.empty() && NeedsHoleQuery(request)) return IssueHoleQuery(request);
  stages_.space.ClaimSpace(request);
}

}  // namespace petal
