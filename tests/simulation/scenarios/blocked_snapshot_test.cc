#include <gtest/gtest-spi.h>

#include "protocol/geometry.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

using BlockedSnapshotTest = Scenario;

TEST_F(BlockedSnapshotTest, CutBehindAnUnavailableSegmentHoldsNoOtherWrite) {
  const pb::AdminResponse details = cluster_.CallAdmin("show_disk", "name: 'disk'").value();
  for (const auto& replica : details.disks(0).segments(0).replicas()) {
    std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName)->Pause();
  }
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite}));
  EXPECT_FALSE(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'", 10ms).ok());
  const DiskRequest other_write{RequestKind::kWrite, 2 * kStripeSize};
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", other_write, 1s));
  EXPECT_TRUE(HasReached("metadata.abort_snapshot"));
  // The command retries meanwhile.
  simulation_.RunFor(2s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", other_write, 20ms));

  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(2s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@first' gateway: 'gateway-0'"));
  ASSERT_OK(ReadDisk(0, "disk@first"));
  ASSERT_OK(ReadDisk());
}

// Only the metadata servers reach the servers of segment 2, so the leader considers it available.
class OwnerBlockedSnapshotTest : public Scenario {
 protected:
  static constexpr DiskRequest kAvailableWrite{RequestKind::kWrite, 4 * kStripeSize};

  void PartitionSegment() {
    const pb::SegmentInfo segment =
        cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).segments(2);
    std::vector<std::string> segment_hosts;
    std::vector<std::string> other_hosts;
    for (const GatewayNode& node : cluster_.GetGatewayNodes())
      other_hosts.push_back(node.GetName());
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      const bool has_replica =
          std::ranges::count(segment.replicas(), node.GetName(), &pb::ReplicaInfo::server) != 0;
      (has_replica ? segment_hosts : other_hosts).push_back(node.GetName());
    }
    network_.Partition(segment_hosts, other_hosts);
  }

  void BeginBlockedCut() {
    PartitionSegment();
    ASSERT_TRUE(GetGateway(0).SubmitRequest(
        "disk", {RequestKind::kWrite, 2 * kStripeSize + 8 * kBlockSize}));
    snapshot_task_.Spawn(RequestSnapshot());
    simulation_.RunFor(20ms);
  }

  Task<> RequestSnapshot() {
    const pb::AdminRequest request =
        MakeAdminRequest("create_snapshot", "disk: 'disk' snapshot: 'cut'");
    const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
    snapshot_status_ = result.status();
  }

  std::optional<Status> snapshot_status_;
  TaskScope snapshot_task_;
};

TEST_F(OwnerBlockedSnapshotTest, KnownBugCutHoldsWritesUntilThePartitionEnds) {
  ASSERT_NO_FATAL_FAILURE(BeginBlockedCut());
  const Status status = cluster_.RunRequest(GetGateway(0), "disk", kAvailableWrite, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "DEADLINE_EXCEEDED");
  EXPECT_TRUE(HasReached("client.hold_for_cut"));

  network_.Heal();
  simulation_.RunUntil([&] { return snapshot_status_.has_value(); }, 10s);
  ASSERT_EQ(snapshot_status_, absl::OkStatus());
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@cut' gateway: 'gateway-0'"));
  ASSERT_OK(ReadDisk(0, "disk@cut"));
  ASSERT_OK(ReadDisk());
}

TEST_F(OwnerBlockedSnapshotTest, KnownBugCutHoldsAReadAfterTheCommandIsKilled) {
  ASSERT_NO_FATAL_FAILURE(BeginBlockedCut());
  snapshot_task_.CancelAll();
  ASSERT_TRUE(
      GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 0, 2 * kStripeSize + kBlockSize}));
  const Status status = cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kRead}, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "DEADLINE_EXCEEDED");
  network_.Heal();
  ASSERT_OK(ReadDisk());
}

TEST_F(OwnerBlockedSnapshotTest, StuckSegmentWithoutWritesPostponesNoSnapshot) {
  PartitionSegment();
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kRead, 2 * kStripeSize}));
  for (int index = 0; index < 20; ++index) {
    const std::string fields = fmt::format("disk: 'disk' snapshot: 'cut{}'", index);
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", fields, 100ms));
    simulation_.RunFor(100ms);
  }
  network_.Heal();
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
