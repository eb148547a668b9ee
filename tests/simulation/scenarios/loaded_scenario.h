#pragma once

#include <absl/strings/match.h>

#include <numeric>
#include <optional>

#include "simulation/scenarios/open_loop.h"

namespace petal {

// A cluster with default settings, and an open loop on disks that each use up to 32 servers. Every
// write must be durable on two servers when it is acknowledged.
class LoadedScenario : public Scenario {
 protected:
  explicit LoadedScenario(const ClusterConfig& config = {.storage_count = 12})
      : Scenario(config, GetSlotCount(config)) {}

  static int GetSlotCount(const ClusterConfig& config) {
    return std::min(static_cast<int>(std::lcm(config.storage_count, 2)), 32);
  }

  void TearDown() override {
    if (load_) {
      EXPECT_EQ(load_->Stop(), absl::OkStatus());
    }
    Scenario::TearDown();
  }

  // Adds three disks, and returns after a second of load, half of it on "disk".
  void StartLoad(int requests_per_second = 1000) {
    std::vector<std::string> disks(3, "disk");
    for (const std::string name : {"disk-1", "disk-2", "disk-3"}) {
      ASSERT_OK(cluster_.CallAdmin("create_disk",
                                   fmt::format("name: '{}' slot_count: {} size_bytes: {}", name,
                                               GetSlotCount(cluster_.GetConfig()), kDiskSize)));
      ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: '" + name + "' gateway: 'gateway-0'"));
      disks.push_back(name);
    }
    ASSERT_OK(cluster_.WaitUntilHealthy());
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    load_.emplace(simulation_, cluster_, disks, kDiskSize, requests_per_second);
    simulation_.RunFor(1s);
  }

  // Runs for `duration`, stops the load and returns its longest latency in milliseconds.
  double MeasureStallMs(Duration duration) {
    simulation_.RunFor(duration);
    EXPECT_EQ(GetLoad().Stop(), absl::OkStatus());
    RecordProperty("stall_ms", fmt::format("{:.1f}", GetLoad().GetWorstLatencyMs()));
    return GetLoad().GetWorstLatencyMs();
  }

  OpenLoop& GetLoad() {
    PETAL_CHECK(load_.has_value());
    return *load_;
  }

  int64_t CountEvents(const std::string& text) {
    const auto response = cluster_.CallAdmin("list_events");
    return std::ranges::count_if(response->events(), [&](const pb::Event& event) {
      return absl::StrContains(event.text(), text);
    });
  }

  bool HasProblem(const std::string& text) {
    const auto response = cluster_.CallAdmin("get_status");
    return std::ranges::any_of(response->status().problems(), [&](const std::string& problem) {
      return absl::StrContains(problem, text);
    });
  }

 private:
  std::optional<OpenLoop> load_;
};

}  // namespace petal
