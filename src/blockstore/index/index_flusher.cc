#include "blockstore/index/index_flusher.h"

namespace petal::blockstore {
namespace {

// Open reads the logged records, so this bounds its time.
constexpr uint64_t kMaxLoggedSize = 256 * kMiB;
constexpr uint64_t kMinChangeLogLimit = 16 * kMiB;
constexpr uint64_t kMaxChangeLogLimit = 128 * kMiB;
constexpr Duration kFlushInterval = 250us;
constexpr Duration kIdleSweepDelay = 100ms;
constexpr uint64_t kMinFlushedLeafCount = 4;
constexpr uint64_t kMaxFlushedLeafCount = 128;
constexpr uint64_t kMaxExaminedLeafCount = 2048;

}  // namespace

bool IndexFlusher::Step::IsFinished() const {
  return examined_count >= kMaxExaminedLeafCount || flushed_count >= kMaxFlushedLeafCount ||
         (flushed_count >= kMinFlushedLeafCount && flushed_size >= due_size);
}

uint64_t IndexFlusher::GetLoggedLimit() const {
  return std::min(*limit_bytes_ / 4, kMaxLoggedSize);
}

void IndexFlusher::SetMemoryLimit(uint64_t limit_bytes) {
  limit_bytes_ = limit_bytes;
  space_.LimitChangeLogs(std::clamp(limit_bytes / 16, kMinChangeLogLimit, kMaxChangeLogLimit));
  HandleRecord();
}

void IndexFlusher::HandleRecord() {
  if (!limit_bytes_.has_value()) return;
  const uint64_t other_size = state_.EstimateMemorySize() + space_.EstimateMemorySize();
  pager_.GetCache().SetLimit(*limit_bytes_ - std::min(other_size, *limit_bytes_ / 8 * 7));
  if (state_.EstimateLoggedMemorySize() <= GetLoggedLimit() || timer_.IsPending()) return;
  timer_.Start(std::max(kFlushInterval, resume_time_ - loop_.GetTime()), [this] { RunStep(); });
}

void IndexFlusher::RunStep() {
  const uint64_t logged_size = state_.EstimateLoggedMemorySize();
  Step step = {.due_size = 2 * (logged_size - std::min(logged_size, logged_size_after_step_))};
  const StoreState::ReplicaMap& replicas = state_.GetReplicas();
  for (; !step.IsFinished() && !space_.IsAtPendingLimit() &&
         pager_.GetPendingRewriteCount() < kMaxFlushedLeafCount;
       ++step.examined_count) {
    if (!space_.HasSpaceForLeaves()) return;
    const auto replica =
        next_block_ ? replicas.lower_bound(segment_) : replicas.upper_bound(segment_);
    // The store's user reads the reserved disk without loading its index.
    if (replica == replicas.end() || replica->first.disk == kReservedDiskId) {
      segment_ = {};
      next_block_ = 0;
      if (std::exchange(has_sweep_flushed_, false)) break;
      resume_time_ = loop_.GetTime() + kIdleSweepDelay;
      return;
    }
    if (std::exchange(segment_, replica->first) != replica->first) next_block_ = 0;
    if (!FlushNextLeaf(*replica->second, step)) next_block_.reset();
    has_sweep_flushed_ |= step.flushed_count > 0;
  }
  logged_size_after_step_ = state_.EstimateLoggedMemorySize();
  HandleRecord();
}

bool IndexFlusher::FlushNextLeaf(const Replica& replica, Step& step) {
  const LeafDirectory::Totals& totals = state_.GetLeafTotals();
  // Unpaged records go first, because each new leaf takes a whole block of them.
  if (*next_block_ < replica.leaves.GetEndBlock() && totals.delta_size > GetLoggedLimit() / 2 &&
      replica.leaves.GetTotals().delta_size > 0) {
    const LeafEntry entry = replica.leaves.FindLeaf(*next_block_);
    next_block_ = entry.blocks.end;
    const uint64_t size = entry.leaf->GetDelta().size();
    if (size * totals.leaf_count < totals.delta_size || !pager_.GetWriter().IsStorable(entry))
      return true;
    pager_.RewriteLeaf(segment_, entry.blocks.begin, /*is_damaged=*/false);
    step.flushed_size += size;
  } else {
    const uint64_t size = replica.index.EstimateMemorySize();
    if (!pager_.GetWriter().AppendLeaf(segment_)) return false;
    step.flushed_size += size - std::min(size, replica.index.EstimateMemorySize());
  }
  ++step.flushed_count;
  return true;
}

}  // namespace petal::blockstore
