// Bugs that need a fault. Each KnownBug test fails once its bug is fixed.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class FaultBugTest : public MirrorScenario {
 protected:
  explicit FaultBugTest(const ClusterConfig& config = {.storage_count = 8})
      : MirrorScenario(config) {}

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status").value().status(); }

  Status CreateClone(const std::string& parent, const std::string& name) {
    PETAL_RETURN_IF_ERROR(GetStatus(cluster_.CallAdmin(
        "create_snapshot", fmt::format("disk: '{}' snapshot: 'image'", parent))));
    return GetStatus(cluster_.CallAdmin(
        "create_disk", fmt::format("name: '{}' parent: '{}@image'", name, parent)));
  }

  void KillMetadataServers() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  }
};

TEST_F(FaultBugTest, HandoverKeepsAnOldRelayWithoutALeader) {
  for (const StorageNode* node : {left_, right_})
    network_.Partition({"gateway-0"}, {node->GetName()});
  for (int second = 0; second < 65; ++second) {
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    simulation_.RunFor(1s);
  }
  KillMetadataServers();
  simulation_.RunFor(3s);
  ASSERT_OK(RunRequest(kReadFirstBlock));
  GetGateway(0).StartHandover();
  simulation_.RunFor(5s);
  ASSERT_OK(RunRequest(kReadFirstBlock));
}

TEST_F(FaultBugTest, KnownBugTrimOfAnOwnerThatMissedItsUnlinkWaitsForALeader) {
  ASSERT_OK(CreateClone("disk", "child"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'child' gateway: 'gateway-1'"));
  for (const MetadataNode& node : cluster_.GetMetadataNodes())
    network_.SetLinkLatency(node.GetName(), "gateway-1", 100ms);
  ASSERT_OK(cluster_.CallAdmin("flatten_disk", "name: 'child'"));
  const auto has_parent = [&] {
    return !cluster_.CallAdmin("show_disk", "name: 'child'").value().disks(0).parent().empty();
  };
  for (int count = 0; count < 1000 && has_parent(); ++count) simulation_.RunFor(10ms);
  ASSERT_FALSE(has_parent());
  // The servers learn of the unlink, while the owner's update is still in transit.
  simulation_.RunFor(60ms);
  network_.ResetConnections("gateway-1");
  KillMetadataServers();
  const Status status =
      cluster_.RunRequest(GetGateway(1), "child", {RequestKind::kWriteZeroes, 0, kStripeSize});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

TEST_F(FaultBugTest, CloneOfAParentWithALostBlockIsAtRisk) {
  ASSERT_OK(CreateClone("disk", "clone"));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kStripeSize}));
  simulation_.RunFor(3s);
  for (const StorageNode* node : {left_, right_}) CorruptFirstBlock(*node);
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
  simulation_.RunFor(5s);
  const auto get_health = [&](const std::string& name) {
    return cluster_.CallAdmin("show_disk", "name: '" + name + "'").value().disks(0).health();
  };
  ASSERT_EQ(get_health("disk"), "degraded");
  EXPECT_EQ(get_health("clone"), "degraded");
  EXPECT_EQ(GetClusterStatus().at_risk_disk_count(), 2);
}

TEST_F(FaultBugTest, NewLeaderKnowsOfACleanStop) {
  bool has_handed_over = false;
  left_->GetServer()->HandOver([&] { has_handed_over = true; });
  ASSERT_TRUE(simulation_.RunUntil([&] { return has_handed_over; }, 5s));
  left_->Kill();
  cluster_.FindLeader()->Kill();
  simulation_.RunFor(5min);
  EXPECT_EQ(GetClusterStatus().repair_bytes_total(), 0);
}

class ExpulsionBugTest : public FaultBugTest {
 protected:
  ExpulsionBugTest()
      : FaultBugTest({.storage_count = 2, .cluster = {.timing = {.expulsion_timeout = 5s}}}) {}
};

TEST_F(ExpulsionBugTest, LastServerHasUsableCapacity) {
  const uint64_t usable_bytes = GetClusterStatus().usable_bytes();
  ASSERT_GT(usable_bytes, 0);
  left_->Kill();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(30s);
  EXPECT_EQ(GetClusterStatus().usable_bytes(), usable_bytes);
}

}  // namespace
}  // namespace petal
