#include "blockstore/space/defragmenter.h"

#include "base/coverage.h"
#include "protocol/geometry.h"

namespace petal::blockstore {
namespace {

static_assert(kStripeBlocks == FreeSpaceMap::kMaxRunLength && kPageBlockCount % kStripeBlocks == 0);

// Wholly scattered data on a device that is 86% full takes 1.5 moves a block.
constexpr uint64_t kCreditPerWrittenBlock = 2;
// A stripe is fragmented if this many of its blocks do not follow their predecessor on the device.
constexpr uint32_t kMinBreakCount = 6;
// A replica is examined again after this fraction of its blocks has changed.
constexpr uint64_t kBlocksPerChange = 256;
constexpr uint64_t kScanStepPageCount = 32;
constexpr size_t kMaxStepSize = 8;
constexpr Duration kTargetStepTime = 10ms;

// Returns the data blocks that the head layer sees in the blocks `stripe` of `page`.
std::vector<BlockMove> ListStripeBlocks(SegmentId segment, const IndexPage& page,
                                        BlockRange stripe) {
  std::vector<BlockMove> blocks;
  blocks.reserve(kStripeBlocks);
  for (uint64_t block = stripe.begin; block < stripe.end; ++block) {
    const IndexEntry entry = page.FindVisible(block % kPageBlockCount, LayerRange().end);
    if (entry.HasData()) blocks.push_back({segment, static_cast<uint32_t>(block), entry});
  }
  return blocks;
}

bool IsFragmented(std::span<const BlockMove> blocks) {
  uint32_t break_count = 0;
  for (size_t i = 1; i < blocks.size(); ++i) {
    if (blocks[i].block == blocks[i - 1].block + 1 &&
        blocks[i].entry.location != blocks[i - 1].entry.location + 1) {
      ++break_count;
    }
  }
  // An evacuation could scatter fewer blocks again.
  return break_count >= kMinBreakCount && blocks.size() >= GroupEvacuator::kProtectedRunLength;
}

}  // namespace

Defragmenter::Defragmenter(const StoreState& state, IndexPager& pager, FreeSpaceMap& free_space,
                           SpaceManager& space, BlockMover& mover, BackgroundPacer pacer)
    : state_(state),
      pager_(pager),
      free_space_(free_space),
      space_(space),
      mover_(mover),
      pacer_(pacer),
      credit_(kCreditPerWrittenBlock * state.GetDataBlockCount()) {
  for (const auto& [segment, replica] : state.GetReplicas()) {
    const uint64_t block_count = replica->GetDataBlockCount();
    if (block_count > 0) RecordChange(segment, block_count);
  }
}

void Defragmenter::RecordWrite(SegmentId segment, uint64_t block_count) {
  if (block_count == 0) return;
  credit_ = std::min(credit_ + kCreditPerWrittenBlock * block_count,
                     kCreditPerWrittenBlock * state_.GetDataBlockCount());
  written_block_count_ += block_count;
  RecordChange(segment, block_count);
}

void Defragmenter::HandleReplicaDeletion(SegmentId segment) {
  const auto activity = activities_.find(segment);
  if (activity != activities_.end() && !activity->second.is_queued) activities_.erase(activity);
}

void Defragmenter::RecordChange(SegmentId segment, uint64_t block_count) {
  ReplicaActivity& activity = activities_[segment];
  activity.changed_block_count += block_count;
  if (!activity.is_queued && activity.changed_block_count >= kMinBreakCount / 2 &&
      activity.changed_block_count >=
          state_.GetReplica(segment).GetDataBlockCount() / kBlocksPerChange) {
    activity.is_queued = true;
    queue_.push_back(segment);
  }
  if (tasks_.GetTaskCount() == 0 && HasWork()) tasks_.Spawn(RunSteps());
}

bool Defragmenter::HasWork() const {
  return credit_ >= kStripeBlocks && (next_block_ < kSegmentBlockLimit || !queue_.empty());
}

Task<> Defragmenter::RunSteps() {
  while (HasWork()) {
    co_await pacer_.BeginStep();
    if (next_block_ == kSegmentBlockLimit) {
      segment_ = queue_.front();
      queue_.pop_front();
      activities_.erase(segment_);
      next_block_ = 0;
    }
    StripePlan plan = co_await PlanStripes();
    if (plan.lacks_free_extent) {
      co_await space_.ReleaseFreedLocations();
      plan = co_await PlanStripes();
    }
    co_await FinishStep(plan.moves);
    if (!plan.lacks_free_extent) continue;
    const bool has_evacuated = co_await EvacuateGroups();
    // Later writes to the replica start another attempt.
    if (!has_evacuated) next_block_ = kSegmentBlockLimit;
  }
  evacuator_.ForgetGroups();
}

size_t Defragmenter::GetStepSize() const {
  return std::min({uint64_t{step_size_}, space_.CountSpareLocations() / kStripeBlocks,
                   credit_ / kStripeBlocks});
}

Task<Defragmenter::StripePlan> Defragmenter::PlanStripes() {
  StripePlan plan;
  const StatusOr<BlockRange> loaded = co_await pager_.LoadPrefix(segment_, next_block_);
  if (!loaded.ok()) {
    next_block_ = kSegmentBlockLimit;
    co_return plan;
  }
  size_t remaining_count = GetStepSize();
  std::optional<uint64_t> stop_block;
  const auto plan_page = [&](const IndexPage& page, BlockRange page_blocks) {
    if (page.GetDataBlockCount() < GroupEvacuator::kProtectedRunLength) return;
    for (uint64_t begin = page_blocks.begin, end = 0; !stop_block && begin < page_blocks.end;
         begin = end) {
      end = std::min(page_blocks.end, (begin / kStripeBlocks + 1) * kStripeBlocks);
      std::vector<BlockMove> blocks = ListStripeBlocks(segment_, page, {begin, end});
      if (!IsFragmented(blocks)) continue;
      const auto count = static_cast<uint32_t>(blocks.size());
      Extent run = remaining_count > 0 ? free_space_.FindBestRun(count) : Extent();
      if (run.count < count) {
        stop_block = begin;
        return;
      }
      MarkCovered("blockstore.stripe_defragmented");
      free_space_.Take({run.location, count});
      for (BlockMove& move : blocks) move.destination = run.location++;
      plan.moves.insert(plan.moves.end(), blocks.begin(), blocks.end());
      --remaining_count;
    }
  };
  const uint64_t end_block =
      pager_.GetView(segment_, *loaded).VisitDataPages(*loaded, kScanStepPageCount, plan_page);
  next_block_ = stop_block.value_or(end_block);
  plan.lacks_free_extent = stop_block.has_value() && plan.moves.empty();
  co_return plan;
}

Task<bool> Defragmenter::EvacuateGroups() {
  // After a failure, another scan of all indexes must be paid for as well.
  if (GetStepSize() == 0 || written_block_count_ < evacuation_retry_count_) co_return false;
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (attempt > 0) co_await evacuator_.ChooseGroups(pacer_);
    co_await pacer_.BeginStep();
    const std::vector<BlockMove> moves = evacuator_.PlanMoves(GetStepSize());
    co_await FinishStep(moves);
    for (const BlockMove& move : moves) RecordChange(move.segment, 1);
    if (!moves.empty()) co_return true;
  }
  evacuation_retry_count_ = written_block_count_ + state_.GetDataBlockCount() / kBlocksPerChange;
  co_return false;
}

Task<> Defragmenter::FinishStep(std::span<const BlockMove> moves) {
  if (!moves.empty()) co_await mover_.MoveBlocks(moves);
  const Duration duration = pacer_.EndStep();
  if (moves.empty()) co_return;
  credit_ -= std::min<uint64_t>(credit_, moves.size());
  moved_block_count_ += moves.size();
  step_size_ = std::clamp<size_t>(duration > kTargetStepTime ? step_size_ / 2 : step_size_ + 1, 1,
                                  kMaxStepSize);
}

}  // namespace petal::blockstore
