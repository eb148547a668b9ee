#pragma once

#include <limits>
#include <list>
#include <map>
#include <vector>

#include "protocol/identifiers.h"
#include "runtime/event_loop.h"
#include "storage/scheduling/latency_window.h"
#include "storage/scheduling/load_meter.h"

namespace petal {

// The one queue in front of a device, which it shares between disks. A device serves requests in
// the order of their arrival, so a light disk is protected by bounding what heavy disks have
// outstanding there: each gets a window, and its further requests wait here in their order. A disk
// is heavy only while a far lighter one is active, so nothing is queued among equals. Writes also
// wait here while the block store is at its limit of pending bytes: if they were refused, new
// writes would take the space before a retry. docs/fairness.md describes the rules.
class FairScheduler {
  struct Flow;

 public:
  // Requests are measured in units of up to this size, which take an SSD about as long as one
  // block.
  static constexpr uint32_t kUnitBlocks = 4;

  // The block store behind the queue.
  class Backend {
   public:
    virtual ~Backend() = default;
    // Whether a write would be refused until earlier ones are durable.
    virtual bool IsAtPendingLimit() const = 0;
    // Runs `on_done` from the event loop, once the earlier writes are durable or have failed.
    virtual void WaitForCommit(Callback on_done) = 0;
  };

  struct Cost {
    DiskId disk = 0;
    uint32_t unit_count = 1;
    bool is_read = false;
    // All clones of a snapshot may send it at once.
    bool is_snapshot_read = false;
  };

  // A request at the device.
  struct Ticket {
    Flow* flow;
    Cost cost;
    Time start_time;
    // Its number among all requests if the device was idle when it began, otherwise 0.
    uint64_t idle_start_number;
  };

  FairScheduler(EventLoop& loop, LoadMeter& load, Backend& backend)
      : loop_(loop), load_(load), backend_(backend), timer_(loop) {}

  bool MustQueue(const Cost& cost) const;
  // Only after MustQueue has returned true. `dispatch` runs from the event loop, and calls
  // BeginRequest unless it refuses the request. Each `source` bounds the memory of its requests.
  void Enqueue(const Cost& cost, const void* source, Callback dispatch);
  // Destroys the queued requests of `source` without dispatching them.
  void CancelRequests(const void* source);
  // Dispatches every queued request now, whatever the limits. For a device that has gone offline.
  void FlushQueues();

  Ticket BeginRequest(const Cost& cost);
  // Returns the window of the ticket's disk in units; 0 if that disk is not heavy.
  uint32_t EndRequest(const Ticket& ticket);

 private:
  // A read at the device keeps its buffer even if its connection closes.
  static constexpr uint32_t kMaxReadUnitCount = 64 * kMiB / kBlockSize / kUnitBlocks;

  struct QueuedRequest {
    Cost cost;
    const void* source;
    Callback dispatch;
  };

  // The requests of one disk.
  struct Flow {
    void Advance(Time now);

    uint32_t dispatched_unit_count = 0;
    uint32_t queued_unit_count = 0;
    // The integral of both counts from the last classification up to `time`.
    double unit_seconds = 0;
    Time time;
    Time last_request_time;
    Time last_write_time;
    // The mean of both counts in the last interval, and its exponential moving average.
    double mean_unit_count = 0;
    double demand = 0;
    // The demand at the end of the last interval in which it had requests.
    double active_demand = 0;
    bool is_heavy = false;
    std::list<QueuedRequest> queue;
  };

  uint32_t GetWindow() const;
  bool FitsWindow(const Flow& flow, uint32_t unit_count) const;
  bool AreWritesBlocked() const { return is_waiting_for_commit_ || backend_.IsAtPendingLimit(); }
  bool AreReadsBlocked() const { return read_unit_count_ >= kMaxReadUnitCount; }
  // Holds all writes until the next commit, if the backend is at its limit.
  void WaitForCommitIfAtLimit();
  void ClassifyFlows(Time now);
  // Returns the flow whose first request goes next, or null if none may be dispatched.
  Flow* SelectFlow() const;
  void DispatchFirstRequest(Flow& flow);
  void ScheduleDispatch();
  void DispatchQueuedRequests();

  EventLoop& loop_;
  LoadMeter& load_;
  Backend& backend_;
  std::map<DiskId, Flow> flows_;
  // The flows whose queue is not empty, the most recently served last.
  std::vector<Flow*> backlogged_flows_;
  bool is_waiting_for_commit_ = false;
  uint32_t heavy_flow_count_ = 0;
  // At the device: of all flows, of those that are not heavy, and of reads.
  uint32_t dispatched_unit_count_ = 0;
  uint32_t light_unit_count_ = 0;
  uint32_t read_unit_count_ = 0;
  uint64_t request_count_ = 0;
  LatencyWindow window_;
  // A request of a heavy disk was queued since the last latency that `window_` was given.
  bool has_queued_ = false;
  double min_window_ = 1;
  // The demand at which a disk becomes heavy.
  double heavy_threshold_ = std::numeric_limits<double>::infinity();
  Time classification_time_;
  Timer timer_;
};

}  // namespace petal
