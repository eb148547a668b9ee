#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "metadata/leader/reconfiguration/leader_parts.h"
#include "metadata/leader/reconfiguration/reconciliation_state.h"
#include "metadata/leader/reconfiguration/segment_queue.h"

namespace petal {

// For the segments that wait for a condition which no event announces.
inline constexpr Duration kSweepPollInterval = 200ms;

// Requests may wait for kFailover and kUrgent. A failover needs a message only to the owner.
enum class Urgency { kFailover, kUrgent, kDeferrable };

// Decides when each segment is reconciled. Events only mark segments, which are then taken in
// batches, the most urgent first, while the number of changes under way is below its limit.
class SegmentScheduler {
 public:
  // A batch may list a segment twice.
  using BatchCallback = std::function<void(std::vector<SegmentId>)>;

  SegmentScheduler(const LeaderParts& parts, ReconciliationStates& states,
                   BatchCallback reconcile_segments)
      : parts_(parts), states_(states), reconcile_segments_(std::move(reconcile_segments)) {}

  void MarkSegment(SegmentId id, Urgency urgency);
  void MarkDisk(DiskId disk);
  void MarkStore(StoreId store, bool includes_settled);
  // Moves an urgent segment before the others. Returns false if it is not marked as urgent.
  bool PrioritizeSegment(SegmentId id);
  void ScheduleRetry(SegmentId id, Time time) { retries_[time].Insert(id); }
  // A sweep reconciles all unsettled segments, for the changes that mark no segment.
  void ScheduleSweep(Duration delay);
  // Starts the retries and the sweep that are due.
  void Tick();

  // A segment is not reconciled between these two calls. EndChange returns whether it was marked
  // as urgent in between.
  void BeginChange(SegmentId id);
  bool EndChange(SegmentId id);
  bool IsChanging(SegmentId id) const { return changing_.Contains(id); }
  // A probe counts against the limit of changes. Returns false if the segment has one already.
  bool BeginProbe(SegmentId id);
  void EndProbe(SegmentId id);
  // For a segment that is planned or sealed on the leader's own thread.
  void CountSerialWork() { ++serial_count_; }
  // Must follow the end of a change or a probe.
  void ResumeBatches();

  void SetSettled(SegmentId id, bool is_settled) {
    is_settled ? unsettled_.Erase(id) : unsettled_.Insert(id);
  }
  // See Reconciler for these three.
  const SegmentSet& GetUnsettledSegments() const { return unsettled_; }
  bool IsMarked(StoreId store) const { return marked_stores_.contains(store); }
  bool IsBacklogged() const { return is_backlogged_; }

 private:
  // Marks about `max_count` segments of the marked stores.
  void ExpandMarkedStores(size_t max_count);
  void ScheduleBatch(Duration delay);
  size_t GetBatchSize() const;
  size_t GetMaxChangeCount() const;
  bool HasRoomForBatch() const;
  void ReconcileBatch();
  // Adds the next unsettled segments to `batch`, until it has `max_size`.
  void ContinueSweep(size_t max_size, std::vector<SegmentId>& batch);

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  ReconciliationStates& states_;
  BatchCallback reconcile_segments_;
  // The marked stores in order, and for each whether its settled segments are to be marked too.
  std::deque<StoreId> store_queue_;
  absl::flat_hash_map<StoreId, bool> marked_stores_;
  // The marked segments whose owner has reported that it waits, may be waiting, and does not wait.
  SegmentQueue stuck_;
  SegmentQueue urgent_;
  SegmentQueue deferrable_;
  // Since the last batch.
  size_t serial_count_ = 0;
  // The largest batch of this backlog since the last one with much serial work.
  size_t parallel_batch_size_ = 0;
  bool is_backlogged_ = false;
  SegmentSet unsettled_;
  SegmentSet changing_;
  SegmentSet probing_;
  // The size of those two sets together.
  size_t active_count_ = 0;
  // Those of changing_ that were marked as urgent meanwhile.
  SegmentSet marked_again_;
  // By the time of their next reconciliation.
  std::map<Time, SegmentSet> retries_;
  Time sweep_time_;
  // Set while a sweep is under way.
  std::optional<SegmentId> sweep_cursor_;
  Timer batch_timer_{context_.node.loop};
};

}  // namespace petal
