#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/coverage.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/simulated_network.h"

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

  explicit Scenario(const ClusterConfig& config = {}, int slot_count = 4)
      : cluster_(simulation_, config), slot_count_(slot_count) {}

  void SetUp() override {
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk",
        fmt::format("name: 'disk' slot_count: {} size_bytes: {}", slot_count_, kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(WriteDisk());
    ASSERT_OK(cluster_.WaitUntilHealthy());
    GetCoverageCounts().clear();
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

  // Makes gateway-1 the owner.
  Status ForceTakeover() {
    return GetStatus(
        cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true"));
  }

  SimulatedCluster::AdminResult TrustServer(const StorageNode& node) {
    return cluster_.CallAdmin("trust_servers", "names: '" + node.GetName() + "'");
  }

  // Creates "disk@NAME" and attaches it to gateway-0.
  Status CreateSnapshot(const std::string& name) {
    PETAL_RETURN_IF_ERROR(
        GetStatus(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: '" + name + "'")));
    return GetStatus(
        cluster_.CallAdmin("attach_disk", "name: 'disk@" + name + "' gateway: 'gateway-0'"));
  }

  // Returns whether the coverage mark `name` was reached after SetUp.
  static bool HasReached(const std::string& name) { return GetCoverageCounts()[name] != 0; }

  Simulation simulation_{1};
  SimulatedNetwork& network_ = simulation_.GetNetwork();
  SimulatedCluster cluster_;

 private:
  const int slot_count_;
};

}  // namespace petal
