#include "client/clones/clone_reader.h"

#include <algorithm>
#include <vector>

#include "base/coverage.h"
#include "protocol/block_masks.h"
#include "protocol/geometry.h"
#include "protocol/range_set.h"

namespace petal {
namespace {

// The request starts again, because a void lease does not prove that the clone lacks a block.
Status MakeVoidLeaseError() { return absl::CancelledError("the read lease was void"); }

// Above the waits in a boot storm, to which the queries would add load.
constexpr Duration kUnlinkQueryInterval = 2s;

// Returns the parts of `blocks` outside the extents of a kListExtents reply.
RangeSet FindAbsentBlocks(BlockRange blocks, ByteSpan extents) {
  RangeSet absent;
  absent.Add(blocks);
  ForEachExtent(extents, blocks, [&](const IoExtent& extent) { absent.Remove(extent.blocks); });
  return absent;
}

// Returns the data extents of `own`, and the parts of those of `parent` that `own` does not cover.
std::vector<IoExtent> OverlayExtents(BlockRange blocks, ByteSpan own, ByteSpan parent) {
  std::vector<bool> has_data(blocks.GetCount());
  for (const ByteSpan payload : {parent, own}) {
    ForEachExtent(payload, blocks, [&](const IoExtent& extent) {
      std::fill_n(has_data.begin() + static_cast<ptrdiff_t>(extent.blocks.begin - blocks.begin),
                  extent.blocks.GetCount(), extent.is_whiteout == 0);
    });
  }
  std::vector<IoExtent> extents;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    if (!has_data[block - blocks.begin]) continue;
    if (extents.empty() || extents.back().blocks.end != block) extents.push_back({{block, block}});
    ++extents.back().blocks.end;
  }
  return extents;
}

}  // namespace

// A read in progress. It is the cancellation of its parts.
struct CloneReader::Assembly : ReadCancellation {
  uint64_t GetMask(BlockRange blocks) const {
    return read.operation == IoOperation::kRead ? MakeBlockMask(blocks, read.blocks.begin) : 0;
  }

  std::list<AssemblyPointer>::iterator position;
  uint32_t segment = 0;
  SegmentRead read;
  bool reads_only_parent = false;
  bool has_parent_part = false;
  // It had a parent part at the last call of QueryUnlinkForSlowReads.
  bool is_slow = false;
  bool has_unlink_query = false;
  uint32_t pending_part_count = 0;
  // For a kRead: the blocks that await the disk's own replicas, and those that await the parent.
  uint64_t own_mask = 0;
  uint64_t parent_mask = 0;
  // That of the segment when the read began.
  Time void_lease_end;
  Status status;
  // The blocks that have arrived, or the disk's own extents.
  std::vector<uint8_t> buffer;
};

CloneReader::CloneReader(ClientContext& context, DiskId id, std::deque<Segment>& segments)
    : context_(context), id_(id), segments_(segments), unlink_query_timer_(context.GetLoop()) {
  context.GetCloneReaders()[id] = this;
}

CloneReader::~CloneReader() {
  context_.GetCloneReaders().erase(id_);
  for (const AssemblyPointer& assembly : assemblies_) assembly->is_cancelled = true;
}

void CloneReader::ApplyDiskView(const pb::DiskView& view) {
  // An empty view ends this gateway's use of the disk, and not the link. Later reads can share
  // those
  // that are still in progress.
  if (view.id() == 0) return;
  link_ = view.parent();
  if (HasParent()) return;
  // The parent may be deleted now, and the disk has a copy of all its data.
  while (!assemblies_.empty()) {
    const AssemblyPointer assembly = assemblies_.front();
    RestartRead(assembly);
  }
}

void CloneReader::RestartRead(const AssemblyPointer& assembly) {
  MarkCovered("client.read_during_unlink");
  SegmentRead read = TakeRead(*assembly);
  if (assembly->reads_only_parent || read.may_be_withdrawn) {
    read.on_done(absl::CancelledError("the parent was unlinked"), {});
  } else {
    Read(assembly->segment, std::move(read));
  }
}

void CloneReader::QueryUnlinkForSlowReads() {
  if (assemblies_.empty() || GetFeatureLevel() < kFeatureLevelV07) return;
  unlink_query_timer_.Start(kUnlinkQueryInterval, [this] { QueryUnlinkForSlowReads(); });
  for (const AssemblyPointer& assembly : assemblies_) {
    if (!assembly->has_parent_part || assembly->reads_only_parent || assembly->read.base_layer != 0)
      continue;
    if (std::exchange(assembly->is_slow, true) && !assembly->has_unlink_query)
      QueryUnlink(assembly);
  }
}

// The reply decides only when to restart. The restarted read may reach a replica that has missed
// the fills, so it still asks the parent for each block that its own reply reports as absent.
void CloneReader::QueryUnlink(const AssemblyPointer& assembly) {
  assembly->has_unlink_query = true;
  const auto on_done = [this, assembly](const Status& status, ByteSpan payload) {
    assembly->has_unlink_query = false;
    if (assembly->is_cancelled || !status.ok() || payload.empty()) return;
    MarkCovered("client.slow_parent_read_restarted");
    for (Segment& segment : segments_) segment.ForgetRecords();
    RestartRead(assembly);
  };
  // As a cancelled read, it delays no write and is not retried.
  segments_[assembly->segment].Read(
      {.operation = IoOperation::kListExtents,
       .blocks = assembly->read.blocks,
       .layer = assembly->read.layer,
       .on_done = on_done,
       .base_layer = kUnlinkQuery,
       .cancellation = std::make_shared<ReadCancellation>(ReadCancellation{.is_cancelled = true})});
}

CloneReader* CloneReader::FindParent() const {
  const auto entry = context_.GetCloneReaders().find(link_.disk());
  // A parent is older than its clones, which rules out a cycle.
  const bool is_valid = link_.disk() < id_ && entry != context_.GetCloneReaders().end() &&
                        entry->second->segments_.size() == segments_.size();
  return is_valid ? entry->second : nullptr;
}

bool CloneReader::HasParentRequest(uint32_t segment, uint64_t first_block) const {
  const CloneReader* parent = FindParent();
  if (parent == nullptr) return false;
  const auto entry = parent->shared_reads_.lower_bound(
      {segment, {first_block, first_block}, 0, 0, IoOperation::kRead});
  return entry != parent->shared_reads_.end() && std::get<0>(entry->first) == segment &&
         std::get<1>(entry->first).begin == first_block;
}

bool CloneReader::HasRecoveredAncestor() const {
  const auto is_recovered = [](const Segment& segment) {
    return segment.GetView().config.reset_generation != 0;
  };
  for (const CloneReader* disk = FindParent(); disk != nullptr; disk = disk->FindParent()) {
    if (std::ranges::any_of(disk->segments_, is_recovered)) return true;
  }
  return false;
}

bool CloneReader::HasStuckReadOfClone() const {
  return has_served_clone_ && std::ranges::any_of(segments_, [](const Segment& segment) {
           return segment.HasRequests() && segment.IsStuck();
         });
}

BlockRange CloneReader::ClipToParent(uint32_t segment, BlockRange blocks) const {
  const uint64_t end = Geometry(static_cast<uint32_t>(segments_.size()))
                           .CountSegmentBlocks(segment, link_.block_count());
  return {blocks.begin, std::clamp(end, blocks.begin, blocks.end)};
}

void CloneReader::Read(uint32_t segment, SegmentRead read) {
  const BlockRange blocks = read.blocks;
  if (!HasParent() || ClipToParent(segment, blocks).GetCount() == 0) {
    return segments_[segment].Read(std::move(read));
  }
  ReadOwnPart(CreateAssembly(segment, std::move(read)), blocks);
}

void CloneReader::ReadParent(uint32_t segment, SegmentRead read) {
  const AssemblyPointer assembly = CreateAssembly(segment, std::move(read));
  assembly->reads_only_parent = true;
  ReadParentPart(assembly, assembly->read.blocks);
}

void CloneReader::ResumeParentRead(uint32_t segment, SegmentRead read) {
  const AssemblyPointer assembly = CreateAssembly(segment, std::move(read));
  ReadParentPart(assembly, assembly->read.blocks,
                 /*is_direct=*/assembly->read.operation == IoOperation::kRead);
}

void CloneReader::AbortReads(Layer layer, const Status& status) {
  std::vector<SegmentRead> aborted;
  for (auto next = assemblies_.begin(); next != assemblies_.end();) {
    const AssemblyPointer assembly = *next++;
    if (assembly->read.IsAbortedWith(layer)) aborted.push_back(TakeRead(*assembly));
  }
  for (SegmentRead& read : aborted) read.on_done(status, {});
  for (Segment& segment : segments_) segment.AbortReads(layer, status);
}

bool CloneReader::HasParentRead(uint32_t segment, BlockRange blocks) const {
  return std::ranges::any_of(assemblies_, [&](const AssemblyPointer& assembly) {
    return assembly->has_parent_part && assembly->segment == segment &&
           assembly->read.layer == kTopLayer && HaveCommonBlock(assembly->read.blocks, blocks);
  });
}

std::vector<CloneReader::Progress> CloneReader::ListProgress(uint64_t request_id) const {
  std::vector<Progress> list;
  for (const AssemblyPointer& assembly : assemblies_) {
    if (assembly->read.request_id != request_id) continue;
    const BlockRange blocks = assembly->read.blocks;
    Progress& progress = list.emplace_back(Progress{.segment = assembly->segment,
                                                    .blocks = blocks,
                                                    .payload = assembly->buffer,
                                                    .status = assembly->status});
    if (assembly->read.operation == IoOperation::kRead) {
      ForEachMaskedRange(assembly->own_mask, blocks.begin,
                         [&](BlockRange part) { progress.own_parts.push_back(part); });
      ForEachMaskedRange(assembly->parent_mask, blocks.begin,
                         [&](BlockRange part) { progress.parent_parts.push_back(part); });
      if (segments_[assembly->segment].GetVoidLeaseEnd() != assembly->void_lease_end)
        progress.status = MakeVoidLeaseError();
    } else if (assembly->has_parent_part) {
      const RangeSet absent = FindAbsentBlocks(blocks, assembly->buffer);
      progress.parent_parts = absent.ListRanges(blocks, absent.GetRangeCount());
    } else {
      progress.own_parts = {blocks};
    }
  }
  return list;
}

CloneReader::AssemblyPointer CloneReader::CreateAssembly(uint32_t segment, SegmentRead read) {
  const AssemblyPointer& assembly = assemblies_.emplace_back(std::make_shared<Assembly>());
  assembly->position = std::prev(assemblies_.end());
  assembly->outer = read.cancellation;
  assembly->segment = segment;
  assembly->void_lease_end = segments_[segment].GetVoidLeaseEnd();
  assembly->read = std::move(read);
  return assembly;
}

SegmentRead CloneReader::TakeRead(Assembly& assembly) {
  SegmentRead read = std::move(assembly.read);
  assembly.is_cancelled = true;
  assemblies_.erase(assembly.position);
  return read;
}

void CloneReader::ReadOwnPart(const AssemblyPointer& assembly, BlockRange blocks) {
  const SegmentRead& read = assembly->read;
  Segment& segment = segments_[assembly->segment];
  if (read.operation == IoOperation::kRead && segment.IsKnownAbsent(read.layer, blocks)) {
    if (!HasParentRequest(assembly->segment, blocks.begin)) {
      MarkCovered("client.direct_parent_read");
      return ReadParentPart(assembly, blocks, /*is_direct=*/true);
    }
    MarkCovered("client.direct_read_beside_parent_request");
  }
  ++assembly->pending_part_count;
  assembly->own_mask |= assembly->GetMask(blocks);
  const auto on_done = [this, assembly, blocks](const Status& status, ByteSpan payload) {
    if (assembly->is_cancelled) return;
    assembly->own_mask &= ~assembly->GetMask(blocks);
    if (assembly->read.operation == IoOperation::kRead) {
      return HandleOwnData(assembly, blocks, status, payload);
    }
    if (!status.ok()) return FinishPart(*assembly, blocks, status, {});
    assembly->buffer.assign(payload.begin(), payload.end());
    if (assembly->read.base_layer == 0 && FindAbsentBlocks(blocks, payload).IsEmpty())
      return FinishPart(*assembly, blocks, status, {});
    --assembly->pending_part_count;
    ReadParentPart(assembly, blocks);
  };
  segment.Read({.operation = read.operation,
                .blocks = blocks,
                .layer = read.layer,
                .on_done = on_done,
                .base_layer = read.base_layer,
                .may_be_withdrawn = read.may_be_withdrawn,
                .is_clone_read = true,
                .cancellation = assembly});
}

void CloneReader::HandleOwnData(const AssemblyPointer& assembly, BlockRange blocks,
                                const Status& status, ByteSpan payload) {
  if (absl::IsDataLoss(status) && blocks.GetCount() > 1) {
    // The replicas may be damaged in different blocks.
    for (uint64_t block = blocks.begin; block < blocks.end; ++block)
      ReadOwnPart(assembly, {block, block + 1});
    return FinishPart(*assembly, blocks, absl::OkStatus(), {});
  }
  if (!status.ok()) return FinishPart(*assembly, blocks, status, {});
  const uint64_t absent_mask = MakeBlockMask(blocks, blocks.begin) & ~LoadStruct<uint64_t>(payload);
  ForEachMaskedRange(absent_mask, blocks.begin,
                     [&](BlockRange absent) { ReadParentPart(assembly, absent); });
  if (absent_mask != 0) {
    ++context_.GetStatistics()[id_].redirected_read_count;
    segments_[assembly->segment].LearnRecords(assembly->read.layer, blocks.begin);
  }
  FinishPart(*assembly, blocks, status, payload.subspan(sizeof(uint64_t)));
}

void CloneReader::ReadParentPart(const AssemblyPointer& assembly, BlockRange blocks,
                                 bool is_direct) {
  MarkCovered("client.parent_read");
  assembly->has_parent_part = true;
  unlink_query_timer_.StartIfIdle(kUnlinkQueryInterval, [this] { QueryUnlinkForSlowReads(); });
  const bool needs_lease = is_direct && assembly->read.layer == kTopLayer;
  const Time void_lease_end = segments_[assembly->segment].GetVoidLeaseEnd();
  const auto begin_part = [&](BlockRange part) {
    ++assembly->pending_part_count;
    assembly->parent_mask |= assembly->GetMask(part);
    return [=, this](const Status& status, ByteSpan payload) {
      if (assembly->is_cancelled) return;
      assembly->parent_mask &= ~assembly->GetMask(part);
      if (!needs_lease || segments_[assembly->segment].GetVoidLeaseEnd() == void_lease_end)
        return FinishPart(*assembly, part, status, payload);
      // A write may have overtaken it, and must not be read before it is acknowledged.
      if (assembly->read.may_be_withdrawn)
        return FinishPart(*assembly, part, MakeVoidLeaseError(), {});
      ReadOwnPart(assembly, part);
      FinishPart(*assembly, part, absl::OkStatus(), {});
    };
  };
  CloneReader* const found_parent = FindParent();
  if (found_parent == nullptr) {
    return context_.Post([on_done = begin_part(blocks)] {
      on_done(absl::DataLossError("the clone's parent is lost"), {});
    });
  }
  CloneReader& parent = *found_parent;
  const IoOperation operation = assembly->read.operation;
  const uint64_t limit =
      operation == IoOperation::kRead ? parent.segments_[assembly->segment].GetBlockLimit() : 0;
  const uint64_t step = limit == 0 ? blocks.GetCount() : limit;
  for (uint64_t begin = blocks.begin; begin < blocks.end; begin += step) {
    const BlockRange part{begin, std::min(begin + step, blocks.end)};
    parent.ReadForClone(assembly->segment,
                        {.operation = operation,
                         .blocks = part,
                         .layer = link_.layer(),
                         .on_done = begin_part(part),
                         .base_layer = assembly->read.base_layer,
                         .cancellation = assembly},
                        is_direct);
  }
}

void CloneReader::ReadForClone(uint32_t segment, SegmentRead read, bool needs_new_request) {
  has_served_clone_ = true;
  const auto [entry, is_new] = shared_reads_.try_emplace(
      {segment, read.blocks, read.layer, read.base_layer, read.operation});
  const SegmentRead& added =
      entry->second.emplace_back(SharedRead{std::move(read), needs_new_request && !is_new}).read;
  if (!is_new) return MarkCovered("client.shared_parent_read");
  const auto on_done = [this, segment, position = entry](const Status& status, ByteSpan payload) {
    std::vector<SharedRead> reads = std::move(shared_reads_.extract(position).mapped());
    // The request ends with the first read, and the others then need another.
    const bool is_cancelled = !status.ok() && reads.front().read.IsCancelled();
    for (auto& [each, needs_next_request] : reads) {
      (is_cancelled || needs_next_request) && !each.IsCancelled()
          ? ReadForClone(segment, std::move(each))
          : each.on_done(status, payload);
    }
  };
  Read(segment, {.operation = added.operation,
                 .blocks = added.blocks,
                 .layer = added.layer,
                 .on_done = on_done,
                 .base_layer = added.base_layer,
                 .cancellation = added.cancellation});
}

void CloneReader::FinishPart(Assembly& assembly, BlockRange blocks, const Status& status,
                             ByteSpan payload) {
  assembly.status.Update(status);
  const bool is_last = --assembly.pending_part_count == 0;
  const BlockRange all_blocks = assembly.read.blocks;
  std::vector<uint8_t>& buffer = assembly.buffer;
  std::vector<IoExtent> extents;
  if (assembly.read.base_layer == kEmptyPrefixQuery) {
    if (!assembly.reads_only_parent &&
        GetEmptyPrefixEnd(buffer, blocks) < GetEmptyPrefixEnd(payload, blocks)) {
      payload = buffer;
    }
  } else if (assembly.read.operation == IoOperation::kListExtents) {
    if (!buffer.empty()) {
      extents = OverlayExtents(blocks, buffer, payload);
      payload = {reinterpret_cast<const uint8_t*>(extents.data()),
                 extents.size() * sizeof(IoExtent)};
    }
  } else if (!payload.empty() && (!is_last || blocks != all_blocks)) {
    buffer.resize(all_blocks.GetCount() * kBlockSize);
    std::ranges::copy(payload, &buffer[(blocks.begin - all_blocks.begin) * kBlockSize]);
    payload = buffer;
  }
  if (is_last)
    TakeRead(assembly).on_done(assembly.status, assembly.status.ok() ? payload : ByteSpan());
}

}  // namespace petal
