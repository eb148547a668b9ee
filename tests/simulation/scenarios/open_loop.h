#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "simulation/scenarios/scenario.h"

namespace petal {

// Submits random 4 KiB requests, 40% of them writes, at a fixed rate on gateway-0, until Stop.
class OpenLoop {
 public:
  // Each element of `disks` gets an equal share of the requests.
  OpenLoop(Simulation& simulation, SimulatedCluster& cluster, std::vector<std::string> disks,
           uint64_t disk_size, int requests_per_second)
      : simulation_(simulation),
        gateway_(cluster.GetGatewayNodes().front()),
        disks_(std::move(disks)),
        block_count_(disk_size / kBlockSize),
        interval_(Duration(1s) / requests_per_second),
        timer_(gateway_.GetProcess()) {
    SubmitRequest();
  }

  // Returns the first error of any request.
  Status Stop() {
    timer_.Cancel();
    const bool is_idle = simulation_.RunUntil([&] { return pending_count_ == 0; }, 30s);
    return is_idle ? status_ : absl::DeadlineExceededError("requests are unanswered");
  }

  // Forgets the latencies so far.
  void ResetLatencies() { latencies_.clear(); }

  // Returns the highest of the disks' latencies at `quantile`, in milliseconds.
  double GetWorstLatencyMs(double quantile = 1) {
    PETAL_CHECK(!latencies_.empty());
    Duration worst_latency{};
    for (auto& [disk, latencies] : latencies_) {
      std::ranges::sort(latencies);
      const auto index = static_cast<size_t>(quantile * static_cast<double>(latencies.size() - 1));
      worst_latency = std::max(worst_latency, latencies[index]);
    }
    return 1000 * ToSeconds(worst_latency);
  }

 private:
  void SubmitRequest() {
    Random& random = simulation_.GetRandom();
    const std::string& disk = random.DrawElement(disks_);
    const DiskRequest request{random.DrawChance(0.4) ? RequestKind::kWrite : RequestKind::kRead,
                              random.DrawBelow(block_count_) * kBlockSize};
    ++pending_count_;
    const auto on_done = [this, &disk,
                          start_time = simulation_.GetElapsedTime()](const Status& status) {
      --pending_count_;
      status_.Update(status);
      latencies_[disk].push_back(simulation_.GetElapsedTime() - start_time);
    };
    PETAL_CHECK(gateway_.SubmitRequest(disk, request, on_done));
    timer_.Start(interval_, [this] { SubmitRequest(); });
  }

  Simulation& simulation_;
  GatewayNode& gateway_;
  const std::vector<std::string> disks_;
  const uint64_t block_count_;
  const Duration interval_;
  int pending_count_ = 0;
  Status status_;
  std::map<std::string, std::vector<Duration>> latencies_;
  Timer timer_;
};

}  // namespace petal
