#pragma once

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "simulation/scenarios/scenario.h"

namespace petal {

// Keeps `depth` random reads and writes of `length` bytes in flight on gateway-0, until Stop.
class ClosedLoop {
 public:
  ClosedLoop(Simulation& simulation, SimulatedCluster& cluster, std::string disk, int depth,
             uint64_t length, uint64_t range_size, uint64_t range_offset = 0)
      : simulation_(simulation),
        gateway_(cluster.GetGatewayNodes().front()),
        disk_(std::move(disk)),
        length_(length),
        position_count_(range_size / length),
        range_offset_(range_offset) {
    for (int i = 0; i < depth; ++i) SubmitRequest();
  }

  // Returns the first error of any request.
  Status Stop() {
    is_stopped_ = true;
    const bool is_idle = simulation_.RunUntil([&] { return pending_count_ == 0; }, 30s);
    return is_idle ? status_ : absl::DeadlineExceededError("requests are unanswered");
  }

  Duration GetMaxLatency() const { return max_latency_; }

  // Returns the 99th percentile of the latencies since the previous call; 0 if there are none.
  Duration TakeP99() {
    std::vector<Duration> latencies = std::exchange(latencies_, {});
    std::ranges::sort(latencies);
    return latencies.empty() ? Duration::zero() : latencies[latencies.size() * 99 / 100];
  }

 private:
  void SubmitRequest() {
    Random& random = simulation_.GetRandom();
    const DiskRequest request{random.DrawChance(0.5) ? RequestKind::kRead : RequestKind::kWrite,
                              range_offset_ + random.DrawBelow(position_count_) * length_, length_};
    ++pending_count_;
    const auto on_done = [this, start_time = simulation_.GetElapsedTime()](const Status& status) {
      --pending_count_;
      status_.Update(status);
      latencies_.push_back(simulation_.GetElapsedTime() - start_time);
      max_latency_ = std::max(max_latency_, latencies_.back());
      if (!is_stopped_) SubmitRequest();
    };
    PETAL_CHECK(gateway_.SubmitRequest(disk_, request, on_done));
  }

  Simulation& simulation_;
  GatewayNode& gateway_;
  const std::string disk_;
  const uint64_t length_;
  const uint64_t position_count_;
  const uint64_t range_offset_;
  int pending_count_ = 0;
  bool is_stopped_ = false;
  Status status_;
  Duration max_latency_{};
  std::vector<Duration> latencies_;
};

}  // namespace petal
