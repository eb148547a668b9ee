#pragma once

#include <list>
#include <map>
#include <vector>

#include "protocol/identifiers.h"
#include "runtime/event_loop.h"
#include "storage/latency_window.h"
#include "storage/load_meter.h"

namespace petal {

// Shares one device between disks. A device serves requests in the order of their arrival, so a
// light disk is protected by bounding what heavy disks have outstanding there: each gets a window,
// and its further requests wait here in their order. A disk is heavy only while a far lighter one
// is active, so nothing is queued among equals. docs/fairness.md describes the rules.
class FairScheduler {
  struct Flow;

 public:
  // Requests are measured in units of up to this size, which take an SSD about as long as one
  // block.
  static constexpr uint32_t kUnitBlocks = 4;

  struct Cost {
    DiskId disk = 0;
    uint32_t unit_count = 1;
    bool is_read = false;
  };

  // A request at the device.
  struct Ticket {
    Flow* flow;
    Cost cost;
    Time start_time;
    // Its number among all requests if the device was idle when it began, otherwise 0.
    uint64_t idle_start_number;
  };

  FairScheduler(EventLoop& loop, LoadMeter& load) : loop_(loop), load_(load), timer_(loop) {}

  bool MustQueue(const Cost& cost) const;
  // Only after MustQueue has returned true. `dispatch` runs from the event loop, and calls
  // BeginRequest unless it refuses the request. The caller bounds the memory of queued requests.
  void Enqueue(const Cost& cost, Callback dispatch);

  Ticket BeginRequest(const Cost& cost);
  // Returns the window of the ticket's disk in units; 0 if that disk is not heavy.
  uint32_t EndRequest(const Ticket& ticket);

 private:
  struct QueuedRequest {
    uint32_t unit_count;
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
  void ClassifyFlows(Time now);
  void DispatchQueuedRequests();

  EventLoop& loop_;
  LoadMeter& load_;
  std::map<DiskId, Flow> flows_;
  // The flows whose queue is not empty.
  std::vector<Flow*> backlogged_flows_;
  uint32_t heavy_flow_count_ = 0;
  // At the device: of all flows, and of those that are not heavy.
  uint32_t dispatched_unit_count_ = 0;
  uint32_t light_unit_count_ = 0;
  uint64_t request_count_ = 0;
  LatencyWindow window_;
  // A request was queued since the last latency that `window_` was given.
  bool has_queued_ = false;
  double min_window_ = 1;
  Time classification_time_;
  Timer timer_;
};

}  // namespace petal
