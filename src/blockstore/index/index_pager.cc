#include "blockstore/index/index_pager.h"

#include <fmt/core.h>

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

// The leaves that a mutation fetches at once, and that one step of the backlog fetches.
constexpr uint64_t kFetchLeafCount = 4;
constexpr Duration kBacklogInterval = 500us;
constexpr Duration kBacklogRetryDelay = 1s;
// The backlog waits while this many leaves are being read.
constexpr size_t kMaxBacklogReadCount = 256;
// The time in which the caller of RequestIndex must retry.
constexpr Duration kRequestedPinTime = 1s;

Status MakeLeafError(SegmentId segment, BlockRange blocks) {
  return absl::DataLossError(
      fmt::format("the index of blocks [{}, {}) of segment {} of disk {} is unreadable or damaged",
                  blocks.begin, blocks.end, segment.index, segment.disk));
}

}  // namespace

IndexPager::IndexPager(DeviceIo io, const StoreState& state, LogWriter& log,
                       LeafWriter::Backend& backend, size_t max_leaf_size)
    : io_(io),
      state_(state),
      log_(log),
      cache_(io.loop),
      writer_(state, log, cache_, backend, max_leaf_size),
      handled_sequence_(state.GetMutationSequence()),
      backlog_timer_(io.loop),
      completion_timer_(io.loop),
      pin_timer_(io.loop) {
  for (const auto& [segment, replica] : state.GetReplicas()) {
    if (!replica->is_deleted && replica->leaves.GetPendingMutations().empty()) continue;
    MarkCovered("blockstore.pending_mutation_recovered");
    backlog_.insert(segment);
  }
  ScheduleBacklog(kBacklogInterval);
}

std::optional<Time> IndexPager::GetOldestReadTime() const {
  return reads_.empty() ? std::nullopt : std::optional(reads_.front().start_time);
}

void IndexPager::VisitIndex(SegmentId segment, BlockRange blocks, IndexVisitor visitor,
                            StatusCallback on_done) {
  const Replica& replica = state_.GetReplica(segment);
  std::shared_ptr<Lookup> lookup;
  LeafEntry entry;
  BlockRange rest = blocks;
  for (; rest.begin < std::min(rest.end, replica.leaves.GetEndBlock());
       rest.begin = entry.blocks.end) {
    if (LeafRead* const read = FetchLeaf(segment, replica.leaves, rest.begin, entry)) {
      if (lookup == nullptr)
        lookup = std::make_shared<Lookup>(Lookup{blocks, state_.GetMutationSequence()});
      ++lookup->missing_leaf_count;
      read->lookups.push_back(lookup);
    } else {
      visitor(entry.leaf->cached->index, IntersectRanges(rest, entry.blocks));
    }
  }
  if (rest.begin < rest.end) visitor(replica.index, rest);
  if (lookup == nullptr) return on_done(absl::OkStatus());
  lookup->visitor = std::move(visitor);
  lookup->on_done = std::move(on_done);
}

IndexPager::LeafRead* IndexPager::FetchLeaf(SegmentId segment, const LeafDirectory& directory,
                                            uint64_t block, LeafEntry& entry) {
  entry = directory.FindLeaf(block);
  if (entry.leaf->cached != nullptr) {
    entry.leaf->cached->is_referenced = true;
  } else if (const auto read = reads_by_leaf_.find(entry.leaf); read != reads_by_leaf_.end()) {
    return read->second;
  } else {
    const LeafAddress& address = entry.leaf->header.address;
    const ByteSpan unwritten_block =
        address.IsStored() ? log_.FindPendingData(address.locations[0]) : ByteSpan();
    if ((address.IsStored() && unwritten_block.empty()) ||
        !cache_.InsertLeaf(segment, entry, unwritten_block)) {
      reads_.push_back({segment, entry, io_.loop.GetTime()});
      tasks_.Spawn(RunRead(std::prev(reads_.end())));
      return reads_by_leaf_[entry.leaf] = &reads_.back();
    }
  }
  if (directory.HasPendingMutation(entry.blocks)) {
    writer_.SettleLeaf(segment, entry, entry.leaf->cached->index, [](uint64_t) {});
    entry = directory.FindLeaf(block);
  }
  return nullptr;
}

LeafEntry IndexPager::SettleLeaf(SegmentId segment, uint64_t block) {
  LeafEntry entry;
  const LeafRead* const read = FetchLeaf(segment, GetDirectory(segment), block, entry);
  PETAL_CHECK(read == nullptr);
  return entry;
}

Task<> IndexPager::RunRead(std::list<LeafRead>::iterator position) {
  ++read_count_;
  const BlockBuffer buffer(1);
  const LeafReference reference = {position->segment, position->entry.blocks.begin,
                                   position->entry.leaf->header.address};
  const LeafReadResult result = co_await ReadLeaf(io_, reference, buffer.GetBlocks(0));
  LeafRead read = std::move(*position);
  read.is_damaged = read.is_damaged || result == LeafReadResult::kCopyDamaged;
  reads_.erase(position);
  reads_by_leaf_.erase(read.entry.leaf);
  if (read.is_rewrite_requested) --pending_rewrite_count_;

  const bool is_lost = result == LeafReadResult::kLost;
  Status status;
  if (result == LeafReadResult::kDeviceFailing) {
    status = MakeLeafError(read.segment, read.entry.blocks);
    // If the device still stores data, the next attempt can then tell that the leaf is lost.
    for (Location i = 0; i < kSuperblockCount; ++i) log_.RewriteSuperblock(i);
    backlog_.insert(read.segment);
    backlog_timer_.Cancel();
  } else if (is_lost ? !UseLostLeaf(read) : !UseLeafBlock(read, buffer.GetBlocks(0))) {
    status = MakeLeafError(read.segment, read.entry.blocks);
    log_.Fail(status);
  } else if (read.is_damaged ? !is_lost : read.is_rewrite_requested) {
    RewriteLeaf(read.segment, read.entry.blocks.begin, read.is_damaged);
  }
  for (const std::shared_ptr<Lookup>& lookup : read.lookups) {
    lookup->status.Update(status);
    if (--lookup->missing_leaf_count == 0) lookup->on_done(lookup->status);
  }
  ScheduleBacklog(status.ok() ? kBacklogInterval : kBacklogRetryDelay);
}

bool IndexPager::UseLeafBlock(const LeafRead& read, ByteSpan block) {
  const LeafEntry& entry = read.entry;
  std::optional<BlockRange> needed = writer_.FindSettledBlocks(read.segment, entry);
  std::optional<BlockIndex> partial_index;
  if (!needed.has_value() || read.is_rewrite_requested || read.is_damaged ||
      cache_.AdmitLeaf(read.segment, entry.blocks)) {
    if (!cache_.InsertLeaf(read.segment, entry, block)) return false;
  } else {
    for (const auto& lookup : read.lookups) needed = EncloseRanges(*needed, lookup->blocks);
    partial_index = cache_.DecodeRecords(entry, block, *needed);
    if (!partial_index.has_value()) return false;
  }
  ServeLookups(read, partial_index ? *partial_index : entry.leaf->cached->index);
  return true;
}

bool IndexPager::UseLostLeaf(const LeafRead& read) {
  MarkCovered("blockstore.leaf_lost");
  const LeafEntry& entry = read.entry;
  const LeafAddress& address = entry.leaf->header.address;
  if (lost_leaves_.emplace(address.locations[0], address.checksum).second)
    lost_ranges_.emplace_back(read.segment, entry.blocks);
  // The oldest pending mutation has the finest layer groups.
  const Replica& replica = state_.GetReplica(read.segment);
  const std::vector<PendingMutation>& pending = replica.leaves.GetPendingMutations();
  const auto oldest = std::ranges::find_if(pending, [&entry](const PendingMutation& each) {
    return AreOverlapping(each.mutation.blocks, entry.blocks);
  });
  if (!cache_.InsertLostLeaf(read.segment, entry,
                             oldest == pending.end() ? replica.layers : oldest->live_layers))
    return false;
  ServeLookups(read, entry.leaf->cached->index);
  return true;
}

void IndexPager::ServeLookups(const LeafRead& read, BlockIndex& index) {
  const LeafEntry& entry = read.entry;
  auto next = read.lookups.begin();
  const auto serve_lookups_before = [&](uint64_t sequence) {
    for (; next != read.lookups.end() && (*next)->sequence < sequence; ++next) {
      (*next)->visitor(index, IntersectRanges((*next)->blocks, entry.blocks));
    }
  };
  if (GetDirectory(read.segment).HasPendingMutation(entry.blocks)) {
    writer_.SettleLeaf(read.segment, entry, index, serve_lookups_before);
  } else {
    serve_lookups_before(UINT64_MAX);
  }
}

BlockRange IndexPager::GetResidentPrefix(SegmentId segment, BlockRange blocks) const {
  GetDirectory(segment).VisitLeaves(blocks, [&blocks](const LeafEntry& entry) {
    if (entry.leaf->cached == nullptr) blocks.end = std::max(blocks.begin, entry.blocks.begin);
    return entry.leaf->cached != nullptr;
  });
  return blocks;
}

BlockRange IndexPager::GetPrefix(SegmentId segment, BlockRange blocks,
                                 uint64_t max_leaf_count) const {
  GetDirectory(segment).VisitLeaves(blocks, [&](const LeafEntry& entry) {
    if (max_leaf_count == 0) blocks.end = entry.blocks.begin;
    return max_leaf_count-- > 0;
  });
  return blocks;
}

IndexView IndexPager::GetView(SegmentId segment, BlockRange blocks) {
  const Replica& replica = state_.GetReplica(segment);
  for (uint64_t block = blocks.begin; block < std::min(blocks.end, replica.leaves.GetEndBlock());) {
    block = SettleLeaf(segment, block).blocks.end;
  }
  IndexView view;
  replica.leaves.VisitLeaves(blocks, [&view](const LeafEntry& entry) {
    view.AddPart(entry.leaf->cached->index, entry.blocks);
    return true;
  });
  view.AddPart(replica.index, {replica.leaves.GetEndBlock(), kSegmentBlockLimit});
  return view;
}

void IndexPager::LoadIndex(SegmentId segment, BlockRange blocks,
                           BlockStore::IndexCallback on_done) {
  auto on_loaded = [this, pin = PinBlocks(segment, blocks),
                    on_done = std::move(on_done)](const Status& status) mutable {
    completions_.emplace_back([result = status.ok() ? StatusOr<IndexPin>(std::move(pin)) : status,
                               on_done = std::move(on_done)]() mutable { on_done(result); });
    completion_timer_.StartIfIdle(Duration::zero(), [this] { RunCompletions(); });
  };
  VisitIndex(
      segment, blocks, [](const IndexView&, BlockRange) {}, std::move(on_loaded));
}

// One at a time, because a callback may destroy this object.
void IndexPager::RunCompletions() {
  Callback completion = std::move(completions_.front());
  completions_.pop_front();
  if (!completions_.empty())
    completion_timer_.Start(Duration::zero(), [this] { RunCompletions(); });
  completion();
}

Status IndexPager::RequestIndex(SegmentId segment, BlockRange blocks) {
  if (IsResident(segment, blocks)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(log_.GetHealth());
  LoadIndex(segment, blocks, [this](StatusOr<IndexPin> pin) {
    if (!pin.ok()) return;
    requested_pins_.emplace_back(io_.loop.GetTime() + kRequestedPinTime, *std::move(pin));
    ReleaseRequestedPins();
  });
  return absl::UnavailableError("the index of the blocks is being read");
}

void IndexPager::ReleaseRequestedPins() {
  const Time now = io_.loop.GetTime();
  while (!requested_pins_.empty() && requested_pins_.front().first <= now)
    requested_pins_.pop_front();
  if (!requested_pins_.empty())
    pin_timer_.StartIfIdle(kRequestedPinTime, [this] { ReleaseRequestedPins(); });
}

Task<Status> IndexPager::LoadBlocks(SegmentId segment, BlockRange blocks) {
  if (IsResident(segment, blocks)) co_return absl::OkStatus();
  Future<StatusOr<IndexPin>> loaded(io_.loop);
  LoadIndex(segment, blocks, loaded.GetSetter());
  const StatusOr<IndexPin> pin = co_await loaded;
  co_return pin.status();
}

Task<StatusOr<BlockRange>> IndexPager::LoadPrefix(SegmentId segment, uint64_t first_block,
                                                  uint64_t max_leaf_count) {
  const BlockRange blocks = GetPrefix(segment, {first_block, kSegmentBlockLimit}, max_leaf_count);
  PETAL_CO_RETURN_IF_ERROR(co_await LoadBlocks(segment, blocks));
  co_return blocks;
}

void IndexPager::HandleMutation(SegmentId segment) {
  const uint64_t handled_sequence = std::exchange(handled_sequence_, state_.GetMutationSequence());
  if (handled_sequence == handled_sequence_) return;
  const Replica& replica = state_.GetReplica(segment);
  absl::InlinedVector<BlockRange, 1> ranges;
  for (const PendingMutation& pending : replica.leaves.GetPendingMutations()) {
    if (pending.sequence > handled_sequence) ranges.push_back(pending.mutation.blocks);
  }
  // Many replicas are deleted at once, so they fetch no leaf here.
  const uint64_t max_leaf_count = replica.is_deleted ? 0 : kFetchLeafCount;
  for (BlockRange blocks : ranges) {
    LeafEntry entry;
    for (uint64_t count = 0; count < max_leaf_count && blocks.begin < blocks.end; ++count) {
      FetchLeaf(segment, replica.leaves, blocks.begin, entry);
      blocks.begin = entry.blocks.end;
    }
    if (blocks.begin >= blocks.end) continue;
    backlog_.insert(segment);
    ScheduleBacklog(kBacklogInterval);
  }
}

void IndexPager::RewriteLeaf(SegmentId segment, uint64_t block, bool is_damaged) {
  LeafEntry entry;
  if (LeafRead* const read = FetchLeaf(segment, GetDirectory(segment), block, entry)) {
    if (!std::exchange(read->is_rewrite_requested, true)) ++pending_rewrite_count_;
    read->is_damaged |= is_damaged;
    return;
  }
  if (is_damaged && entry.leaf->cached->is_lost) {
    if (!cache_.IsPinned(segment, entry.blocks)) cache_.RemoveLeaf(*entry.leaf);
    return;
  }
  if (is_damaged) {
    MarkCovered("blockstore.leaf_repaired");
    ++repair_count_;
  }
  writer_.RewriteLeaf(segment, entry, is_damaged);
}

void IndexPager::ScheduleBacklog(Duration delay) {
  if (!backlog_.empty()) backlog_timer_.StartIfIdle(delay, [this] { AdvanceBacklog(); });
}

void IndexPager::AdvanceBacklog() {
  uint64_t step_count = 0;
  // The end of each read schedules the next call.
  for (auto next = backlog_.begin();
       next != backlog_.end() && reads_.size() < kMaxBacklogReadCount && log_.GetHealth().ok();) {
    if (step_count == kFetchLeafCount) return ScheduleBacklog(kBacklogInterval);
    const Replica& replica = state_.GetReplica(*next);
    if (replica.leaves.GetPendingMutations().empty()) {
      if (replica.is_deleted) writer_.RemoveReplica(*next);
      next = backlog_.erase(next);
    } else if (const std::optional<uint64_t> block = FindBacklogBlock(replica.leaves)) {
      LeafEntry entry;
      FetchLeaf(*next, replica.leaves, *block, entry);
      ++step_count;
    } else {
      ++next;
    }
  }
}

std::optional<uint64_t> IndexPager::FindBacklogBlock(const LeafDirectory& directory) const {
  std::optional<uint64_t> block;
  for (const PendingMutation& pending : directory.GetPendingMutations()) {
    directory.VisitLeaves(pending.mutation.blocks, [&](const LeafEntry& entry) {
      if (!reads_by_leaf_.contains(entry.leaf)) block = entry.blocks.begin;
      return !block.has_value();
    });
    if (block.has_value()) break;
  }
  return block;
}

}  // namespace petal::blockstore
