#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"

// `expression` is a Status or a StatusOr.
#define ASSERT_OK(expression) ASSERT_EQ(::petal::GetStatus(expression), ::absl::OkStatus())

namespace petal {

inline Status GetStatus(const Status& status) { return status; }

template <typename T>
Status GetStatus(const StatusOr<T>& result) {
  return result.status();
}

// A healthy cluster with "disk" attached to gateway-0. After each test, the History checks every
// read and write. Set SPDLOG_LEVEL=debug to see the nodes' logs.
class Scenario : public ::testing::Test {
 protected:
  static constexpr uint64_t kDiskSize = 2 * kMiB;

  explicit Scenario(const ClusterConfig& config = {}) : cluster_(simulation_, config) {}

  void SetUp() override {
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", "name: 'disk' slot_count: 4 size_bytes: " + std::to_string(kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(WriteDisk());
    ASSERT_OK(cluster_.WaitUntilHealthy());
  }

  void TearDown() override { ASSERT_OK(cluster_.CheckSafety()); }

  StorageNode& GetStorage(size_t index) { return cluster_.GetStorageNodes()[index]; }
  GatewayNode& GetGateway(size_t index) { return cluster_.GetGatewayNodes()[index]; }

  // Write and read every block.
  Status WriteDisk(size_t gateway_index = 0) {
    return cluster_.RunRequest(GetGateway(gateway_index), "disk",
                               {RequestKind::kWrite, 0, kDiskSize});
  }
  Status ReadDisk(size_t gateway_index = 0, const std::string& name = "disk") {
    return cluster_.RunRequest(GetGateway(gateway_index), name, {RequestKind::kRead, 0, kDiskSize});
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_;
};

}  // namespace petal
