#include "metadata/leader/capacity/copy_limiter.h"

#include "base/coverage.h"

namespace petal {
namespace {

constexpr double kMinLimitedUtilization = 0.5;
// One copy continues while the other waits for its source, or for a change of its config.
constexpr size_t kMinConcurrentCopyCount = 2;
// For a loaded store whose repair window one copy cannot fill.
constexpr size_t kMaxConcurrentCopyCount = 3;
// A copy stops counting after this time, so one that cannot finish does not block the others.
constexpr Duration kMaxCountedTime = 30s;

}  // namespace

bool CopyLimiter::HasRoom(StoreId store, Target& target) const {
  std::erase_if(target.start_times, [&](const auto& copy) {
    const SegmentRecord* segment = context_.state.FindSegment(copy.first);
    if (segment == nullptr || context_.GetTime() - copy.second > kMaxCountedTime) return true;
    const ReplicaEntry* entry = segment->config.FindReplica(store);
    return entry == nullptr ? !is_changing_(copy.first) : entry->state != ReplicaState::kSyncing;
  });
  const StoreCounters::Counters counters = context_.counters.Get(store);
  return target.start_times.size() <
             (counters.has_repair_headroom ? kMaxConcurrentCopyCount : kMinConcurrentCopyCount) ||
         counters.utilization < kMinLimitedUtilization;
}

bool CopyLimiter::IsBelowLimit(SegmentId id, StoreId target) {
  const auto entry = targets_.find(target);
  return entry == targets_.end() || HasRoom(target, entry->second) ||
         entry->second.start_times.contains(id);
}

void CopyLimiter::RecordCopy(SegmentId id, StoreId target) {
  targets_[target].start_times[id] = context_.GetTime();
}

void CopyLimiter::AddWaitingSegment(SegmentId id, StoreId target) {
  MarkCovered("metadata.copy_waits");
  targets_[target].waiting.insert(id);
}

std::set<SegmentId> CopyLimiter::TakeReadySegments(StoreId target) {
  const auto entry = targets_.find(target);
  if (entry == targets_.end() || !HasRoom(target, entry->second)) return {};
  std::set<SegmentId> segments = std::exchange(entry->second.waiting, {});
  if (entry->second.start_times.empty()) targets_.erase(entry);
  return segments;
}

}  // namespace petal
