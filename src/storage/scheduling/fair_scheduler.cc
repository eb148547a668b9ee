#include "storage/scheduling/fair_scheduler.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kClassificationInterval = 50ms;
// A disk is active for this long after a request.
constexpr Duration kActivityTimeout = 2s;
constexpr double kDemandAveragingSeconds = 1;
// A heavy disk has at least this demand, and this many times that of the lightest active disk.
constexpr double kMinHeavyDemand = 4;
constexpr double kHeavyDemandRatio = 8;
// It stays heavy down to this fraction of that threshold, because releasing its queue would delay
// the light disks, which raises their demand.
constexpr double kHysteresisFactor = 0.25;
// The limit of the guaranteed window on a slow device.
constexpr double kMaxGuaranteedWindow = 16;
// Up to that limit, the window is this many times what the light disks have at the device. Writes
// need more, so that enough of them share each pair of commit blocks.
constexpr double kReadWindowFactor = 2;
constexpr double kWriteWindowFactor = 4;
// On a faster one, the heavy disks may share what it completes in this time, each up to half.
constexpr double kSharedQueueSeconds = 0.016;
// On the target of a copy, the window is at least what the device completes in this time.
constexpr double kCopyTargetQueueSeconds = 0.008;
constexpr double kMaxFastDeviceWindow = 64;

}  // namespace

void FairScheduler::Flow::Advance(Time now) {
  unit_seconds +=
      ToSeconds(now - std::exchange(time, now)) * (dispatched_unit_count + queued_unit_count);
}

uint32_t FairScheduler::GetWindow() const {
  return static_cast<uint32_t>(std::max(min_window_, window_.GetUnitCount()));
}

bool FairScheduler::FitsWindow(const Flow& flow, uint32_t unit_count) const {
  if (!flow.is_heavy) return true;
  const uint32_t window = GetWindow();
  // The smallest window is still too large, so the light disks get strict priority as well.
  if (window == 1 && light_unit_count_ != 0) return false;
  return flow.dispatched_unit_count == 0 || flow.dispatched_unit_count + unit_count <= window;
}

bool FairScheduler::MustQueue(const Cost& cost) const {
  if (cost.is_read ? AreReadsBlocked() : AreWritesBlocked()) return true;
  if (heavy_flow_count_ == 0 && backlogged_flows_.empty()) return false;
  const auto entry = flows_.find(cost.disk);
  if (entry == flows_.end()) return false;
  const Flow& flow = entry->second;
  // A read needs no pending bytes, so it passes the writes that wait only for those.
  if (is_waiting_for_commit_ && !flow.is_heavy) return false;
  return !flow.queue.empty() || !FitsWindow(flow, cost.unit_count);
}

void FairScheduler::Enqueue(const Cost& cost, const void* source, Callback dispatch) {
  const Time now = loop_.GetTime();
  Flow& flow = flows_[cost.disk];
  flow.Advance(now);
  if (flow.queue.empty()) backlogged_flows_.push_back(&flow);
  flow.queue.push_back({cost, source, std::move(dispatch)});
  flow.queued_unit_count += cost.unit_count;
  load_.AddQueuedRequests(now, 1);
  if (flow.is_heavy) {
    MarkCovered("storage.queue_heavy_disk");
    has_queued_ = true;
  }
  WaitForCommitIfAtLimit();
}

void FairScheduler::CancelRequests(const void* source) {
  const Time now = loop_.GetTime();
  for (Flow* flow : backlogged_flows_) {
    flow->Advance(now);
    flow->queue.remove_if([&](const QueuedRequest& request) {
      if (request.source != source) return false;
      flow->queued_unit_count -= request.cost.unit_count;
      load_.AddQueuedRequests(now, -1);
      return true;
    });
  }
  std::erase_if(backlogged_flows_, [](const Flow* flow) { return flow->queue.empty(); });
  ScheduleDispatch();
}

void FairScheduler::FlushQueues() {
  while (!backlogged_flows_.empty()) DispatchFirstRequest(*backlogged_flows_.back());
}

// The space that each earlier commit frees meanwhile is left to repair, which does not queue here.
void FairScheduler::WaitForCommitIfAtLimit() {
  if (is_waiting_for_commit_ || !backend_.IsAtPendingLimit()) return;
  MarkCovered("storage.write_backlog");
  is_waiting_for_commit_ = true;
  backend_.WaitForCommit([this] {
    is_waiting_for_commit_ = false;
    DispatchQueuedRequests();
  });
}

FairScheduler::Flow* FairScheduler::SelectFlow() const {
  Flow* selected = nullptr;
  for (Flow* flow : backlogged_flows_) {
    const Cost& cost = flow->queue.front().cost;
    const bool is_blocked = cost.is_read ? AreReadsBlocked() : is_waiting_for_commit_;
    if (is_blocked || !FitsWindow(*flow, cost.unit_count)) continue;
    if (selected == nullptr || flow->dispatched_unit_count < selected->dispatched_unit_count) {
      selected = flow;
    }
  }
  return selected;
}

void FairScheduler::DispatchFirstRequest(Flow& flow) {
  const Time now = loop_.GetTime();
  flow.Advance(now);
  QueuedRequest request = std::move(flow.queue.front());
  flow.queue.pop_front();
  flow.queued_unit_count -= request.cost.unit_count;
  load_.AddQueuedRequests(now, -1);
  std::erase(backlogged_flows_, &flow);
  if (!flow.queue.empty()) backlogged_flows_.push_back(&flow);
  request.dispatch();
}

void FairScheduler::ScheduleDispatch() {
  if (backlogged_flows_.empty()) return;
  timer_.StartIfIdle(Duration::zero(), [this] { DispatchQueuedRequests(); });
}

void FairScheduler::DispatchQueuedRequests() {
  while (!backlogged_flows_.empty()) {
    WaitForCommitIfAtLimit();
    Flow* flow = SelectFlow();
    if (flow == nullptr) return;
    const auto has_small_write = [flow] {
      return !flow->queue.empty() && !flow->queue.front().cost.is_read &&
             flow->queue.front().cost.unit_count == 1;
    };
    int remaining_count = has_small_write() ? window_.GetWritesPerCommit() : 1;
    do {
      DispatchFirstRequest(*flow);
    } while (--remaining_count > 0 && has_small_write() && !AreWritesBlocked());
  }
}

FairScheduler::Ticket FairScheduler::BeginRequest(const Cost& cost) {
  const Time now = loop_.GetEventTime();
  Flow& flow = flows_[cost.disk];
  flow.Advance(now);
  flow.last_request_time = now;
  if (!cost.is_read) flow.last_write_time = now;
  ++request_count_;
  const Ticket ticket{&flow, cost, now, dispatched_unit_count_ == 0 ? request_count_ : 0};
  flow.dispatched_unit_count += cost.unit_count;
  dispatched_unit_count_ += cost.unit_count;
  if (!flow.is_heavy) light_unit_count_ += cost.unit_count;
  if (cost.is_read) read_unit_count_ += cost.unit_count;
  if (cost.is_snapshot_read && !flow.is_heavy && flow.dispatched_unit_count >= heavy_threshold_ &&
      flows_.size() > 1) {
    // A boot storm passes from device to device, and has left each before its next classification.
    MarkCovered("storage.snapshot_read_burst");
    flow.is_heavy = true;
    window_.ShrinkIfUntested();
    flow.demand = std::max(flow.demand, heavy_threshold_);
    ++heavy_flow_count_;
    light_unit_count_ -= flow.dispatched_unit_count;
  }
  return ticket;
}

uint32_t FairScheduler::EndRequest(const Ticket& ticket) {
  const Time now = loop_.GetEventTime();
  const Cost& cost = ticket.cost;
  Flow& flow = *ticket.flow;
  flow.Advance(now);
  flow.dispatched_unit_count -= cost.unit_count;
  dispatched_unit_count_ -= cost.unit_count;
  if (!flow.is_heavy) light_unit_count_ -= cost.unit_count;
  if (cost.is_read) read_unit_count_ -= cost.unit_count;

  // The latencies of larger requests depend too much on their size.
  if (cost.unit_count == 1) {
    const Duration latency = now - ticket.start_time;
    if (ticket.idle_start_number == request_count_)
      window_.RecordIdleLatency(cost.is_read, latency);
    if (heavy_flow_count_ != 0 && !flow.is_heavy) {
      const bool is_read_only = now - flow.last_write_time > kActivityTimeout;
      window_.RecordLightLatency(cost.is_read, cost.is_read && is_read_only, latency,
                                 std::exchange(has_queued_, false));
    }
  }
  const uint32_t window = flow.is_heavy ? GetWindow() : 0;
  if (now - classification_time_ >= kClassificationInterval) ClassifyFlows(now);
  ScheduleDispatch();
  return window;
}

void FairScheduler::ClassifyFlows(Time now) {
  std::erase_if(flows_, [&](const auto& entry) {
    const Flow& flow = entry.second;
    return now - flow.last_request_time > kActivityTimeout && flow.queue.empty() &&
           flow.dispatched_unit_count == 0;
  });
  const double seconds = ToSeconds(now - std::exchange(classification_time_, now));
  const double decay_factor = std::exp(-seconds / kDemandAveragingSeconds);
  double min_demand = std::numeric_limits<double>::infinity();
  for (auto& [disk, flow] : flows_) {
    flow.Advance(now);
    flow.mean_unit_count = std::exchange(flow.unit_seconds, 0) / seconds;
    flow.demand = std::lerp(flow.mean_unit_count, flow.demand, decay_factor);
    // A busy disk that has stopped must not look like a light one while its demand decays.
    if (flow.mean_unit_count != 0) flow.active_demand = flow.demand;
    min_demand = std::min(min_demand, flow.active_demand);
  }

  heavy_flow_count_ = light_unit_count_ = 0;
  double light_mean_unit_count = 0;
  double window_factor = kReadWindowFactor;
  heavy_threshold_ = std::max(kMinHeavyDemand, kHeavyDemandRatio * min_demand);
  for (auto& [disk, flow] : flows_) {
    flow.is_heavy = flow.demand >= heavy_threshold_ * (flow.is_heavy ? kHysteresisFactor : 1);
    if (flow.is_heavy) {
      ++heavy_flow_count_;
      if (flow.last_write_time != Time() && now - flow.last_write_time <= kActivityTimeout)
        window_factor = kWriteWindowFactor;
    } else {
      light_unit_count_ += flow.dispatched_unit_count;
      light_mean_unit_count += flow.mean_unit_count;
    }
  }
  const double completion_rate = load_.GetCompletionRate(now);
  const double max_window =
      std::clamp(kSharedQueueSeconds * completion_rate / std::max(2U, heavy_flow_count_),
                 kMaxGuaranteedWindow, kMaxFastDeviceWindow);
  // A device that many disks keep busy cannot reach its idle latency, and needs its group commits.
  min_window_ = std::max(std::min<double>(kMaxGuaranteedWindow, heavy_flow_count_),
                         std::min(max_window, window_factor * light_mean_unit_count));
  // Nor can the target of a copy, and a heavy disk must not pay for the delay that repair causes.
  if (load_.IsCopyTarget(now)) {
    min_window_ = std::max(
        min_window_, std::min(kMaxFastDeviceWindow, kCopyTargetQueueSeconds * completion_rate));
  }
}

}  // namespace petal
