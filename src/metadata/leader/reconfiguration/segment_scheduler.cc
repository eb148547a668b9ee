#include "metadata/leader/reconfiguration/segment_scheduler.h"

#include <algorithm>

namespace petal {
namespace {

constexpr size_t kMaxChangeCount = 4096;
// Further changes, of segments that their owners report as stuck.
constexpr size_t kMaxStuckChangeCount = 1024;
// Reconciled per loop iteration. The size grows by kBatchGrowthFactor after a batch with little
// serial work, to this many for each server, so that no node gets many views at once.
constexpr size_t kBatchSizePerServer = 4;
constexpr size_t kBatchGrowthFactor = 4;
constexpr size_t kMinBatchSize = 256;
constexpr size_t kMaxBatchSize = 4096;
constexpr size_t kMaxActiveBatchCount = 4;
// While nodes wait to register, most changes would only wait for them.
constexpr size_t kRegistrationBatchDivisor = 8;
// Marking a segment is this many times cheaper than changing it.
constexpr size_t kMarksPerChange = 16;
constexpr uint32_t kMaxGroupedDiskCount = 61;
constexpr size_t kMinDeferrableCount = 16;
constexpr Duration kBatchInterval = 1ms;
// While urgent segments wait.
constexpr Duration kServerUpdateDelay = 1500ms;
// A node that may have failed delays the changes of the others for this long at most.
constexpr Duration kMaxPacingSilence = 250ms;
constexpr Duration kSweepInterval = 2s;
constexpr Duration kJoinSweepDelay = 20ms;

void TakeSegments(SegmentQueue& queue, size_t max_size, std::vector<SegmentId>& batch) {
  while (batch.size() < max_size && !queue.IsEmpty()) batch.push_back(queue.TakeNext());
}

}  // namespace

void SegmentScheduler::MarkSegment(SegmentId id, Urgency urgency) {
  const bool may_block_requests = urgency != Urgency::kDeferrable;
  // The end of a change reconciles the segment.
  if (changing_.Contains(id)) {
    if (may_block_requests) marked_again_.Insert(id);
    return;
  }
  unsettled_.Insert(id);
  ScheduleBatch(Duration::zero());
  if (urgent_.Contains(id)) return;
  const DiskState* disk = context_.state.FindDisk(id.disk);
  const bool is_urgent = may_block_requests && disk != nullptr && !disk->record.owner().empty();
  if (is_urgent && urgency == Urgency::kFailover) {
    // Owners of many disks take turns, because each names its stuck segments when it gets views.
    const bool has_many_disks =
        context_.state.GetGatewayDisks(disk->record.owner()).size() > kMaxGroupedDiskCount;
    return urgent_.Add(has_many_disks ? id.disk % kMaxGroupedDiskCount
                                      : static_cast<uint32_t>(disk->record.owner_instance()),
                       id);
  }
  const TemplateId ring_template =
      disk == nullptr ? 0 : context_.state.placement.disks.at(id.disk).ring_template;
  (is_urgent ? urgent_ : deferrable_).Add(ring_template, id);
}

void SegmentScheduler::MarkDisk(DiskId disk) {
  for (uint32_t index = 0; index < context_.state.disks.at(disk).segments.size(); ++index) {
    if (const auto segment_state = states_.find({disk, index}); segment_state != states_.end()) {
      segment_state->second.retry_time = {};
    }
    MarkSegment({disk, index}, Urgency::kUrgent);
  }
}

void SegmentScheduler::MarkStore(StoreId store, bool includes_settled) {
  const auto [entry, is_new] = marked_stores_.try_emplace(store, includes_settled);
  entry->second = entry->second || includes_settled;
  if (is_new) store_queue_.push_back(store);
  ScheduleBatch(Duration::zero());
}

void SegmentScheduler::ExpandMarkedStores(size_t max_count) {
  for (size_t count = 0; count < max_count && !store_queue_.empty(); store_queue_.pop_front()) {
    const StoreId store = store_queue_.front();
    const bool includes_settled = marked_stores_.extract(store).mapped();
    const StoreState* state = context_.state.FindStore(store);
    if (state == nullptr) continue;
    // It may be the home or the only possible spare of a segment that does not name it.
    const StoreFacts facts = parts_.monitor.GetFacts(store);
    if (facts.MayJoin()) ScheduleSweep(kJoinSweepDelay);
    const bool is_leaving = facts.GetUsability() != Usability::kHealthy;
    if (!includes_settled && unsettled_.IsEmpty()) continue;
    count += state->segments.size();
    for (const SegmentId id : state->segments) {
      if (!includes_settled && !unsettled_.Contains(id)) continue;
      if (const auto segment_state = states_.find(id); segment_state != states_.end()) {
        segment_state->second.retry_time = {};
      }
      MarkSegment(id, is_leaving ? Urgency::kFailover : Urgency::kUrgent);
    }
  }
}

void SegmentScheduler::ScheduleSweep(Duration delay) {
  sweep_time_ = std::min(sweep_time_, context_.GetTime() + delay);
}

void SegmentScheduler::Tick() {
  const Time now = context_.GetTime();
  for (; !retries_.empty() && retries_.begin()->first <= now; retries_.erase(retries_.begin())) {
    const SegmentSet& due = retries_.begin()->second;
    for (auto id = due.FindFrom({}); id; id = due.FindAfter(*id)) {
      if (!changing_.Contains(*id)) MarkSegment(*id, Urgency::kUrgent);
    }
  }
  if (now < sweep_time_ || sweep_cursor_) return;
  sweep_time_ = now + kSweepInterval;
  sweep_cursor_ = SegmentId();
  ScheduleBatch(Duration::zero());
}

void SegmentScheduler::ScheduleBatch(Duration delay) {
  batch_timer_.StartIfIdle(delay, [this] { ReconcileBatch(); });
}

size_t SegmentScheduler::GetBatchSize() const {
  return std::clamp(std::min(kBatchGrowthFactor * parallel_batch_size_,
                             kBatchSizePerServer * context_.state.servers.size()),
                    kMinBatchSize, kMaxBatchSize);
}

size_t SegmentScheduler::GetMaxChangeCount() const {
  return std::max(kMaxChangeCount, kMaxActiveBatchCount * GetBatchSize());
}

// Changes that start one by one, as others end, would share no messages.
bool SegmentScheduler::HasRoomForBatch() const {
  return active_count_ + GetBatchSize() <= GetMaxChangeCount();
}

void SegmentScheduler::ReconcileBatch() {
  const size_t batch_size =
      GetBatchSize() / (context_.session_requests.IsEmpty() ? 1 : kRegistrationBatchDivisor);
  ExpandMarkedStores(kMarksPerChange * batch_size);
  // Changes that wait for a lease or a merge must not block a segment that has requests.
  const bool has_room_for_stuck = active_count_ < GetMaxChangeCount() + kMaxStuckChangeCount;
  std::vector<SegmentId> batch;
  if (has_room_for_stuck) TakeSegments(stuck_, batch_size / 2, batch);
  if (HasRoomForBatch() && !context_.pacer.HasLaggingNode(context_.GetTime() - kMaxPacingSilence)) {
    TakeSegments(urgent_, batch_size - kMinDeferrableCount, batch);
    TakeSegments(deferrable_, batch_size, batch);
    ContinueSweep(batch_size, batch);
  }
  if (const size_t count = batch.size(); count != 0) {
    reconcile_segments_(std::move(batch));
    const bool is_serial = std::exchange(serial_count_, 0) > kMinBatchSize / 2;
    parallel_batch_size_ =
        is_serial ? 0 : std::max(count, is_backlogged_ ? parallel_batch_size_ : 0);
  }
  is_backlogged_ =
      !store_queue_.empty() || !stuck_.IsEmpty() || !urgent_.IsEmpty() || !deferrable_.IsEmpty();
  // An owner hands each view to the servers that it needs, and a seal sends the view first.
  context_.deferrable_updates.SetDelay(urgent_.IsEmpty() ? Duration::zero() : kServerUpdateDelay);
  // The marks of this batch have asked for another one at once.
  batch_timer_.Cancel();
  // At the limit, the next change that ends starts the next batch.
  if (!store_queue_.empty() || (has_room_for_stuck && !stuck_.IsEmpty()) ||
      (HasRoomForBatch() && (is_backlogged_ || sweep_cursor_))) {
    ScheduleBatch(kBatchInterval);
  }
}

void SegmentScheduler::ContinueSweep(size_t max_size, std::vector<SegmentId>& batch) {
  while (sweep_cursor_ && batch.size() < max_size) {
    sweep_cursor_ = unsettled_.FindAfter(*sweep_cursor_);
    if (sweep_cursor_) batch.push_back(*sweep_cursor_);
  }
}

bool SegmentScheduler::PrioritizeSegment(SegmentId id) {
  if (!urgent_.Contains(id)) return false;
  ScheduleBatch(kBatchInterval);
  stuck_.Add(/*group=*/0, id);
  return true;
}

bool SegmentScheduler::BeginProbe(SegmentId id) {
  if (probing_.Contains(id)) return false;
  probing_.Insert(id);
  ++active_count_;
  return true;
}

void SegmentScheduler::EndProbe(SegmentId id) {
  probing_.Erase(id);
  --active_count_;
}

void SegmentScheduler::BeginChange(SegmentId id) {
  changing_.Insert(id);
  ++active_count_;
}

bool SegmentScheduler::EndChange(SegmentId id) {
  --active_count_;
  const bool is_marked_again = marked_again_.Contains(id);
  changing_.Erase(id);
  marked_again_.Erase(id);
  return is_marked_again;
}

void SegmentScheduler::ResumeBatches() {
  if (is_backlogged_ || sweep_cursor_) ScheduleBatch(kBatchInterval);
}

}  // namespace petal
