#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// "other" is on gateway-1.
class SnapshotGroupTest : public Scenario {
 protected:
  SnapshotGroupTest() : Scenario({.gateway_count = 2}) {}

  // Returns while gateway-0 has begun its cut, and gateway-1 has not heard of it.
  void SetUp() override {
    Scenario::SetUp();
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'other' slot_count: 4 size_bytes: {}", kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-1'"));
    ASSERT_OK(WriteBlock(1, "other"));
    for (const MetadataNode& node : cluster_.GetMetadataNodes())
      network_.SetLinkLatency(node.GetName(), "gateway-1", 100ms);
    const auto result = cluster_.CallAdmin(
        "create_snapshot_group",
        "members { disk: 'disk' snapshot: 's' } members { disk: 'other' snapshot: 's' }", 30ms);
    ASSERT_TRUE(absl::IsDeadlineExceeded(result.status()));
  }

  Status WriteBlock(size_t gateway_index, const std::string& disk) {
    return cluster_.RunRequest(GetGateway(gateway_index), disk, {RequestKind::kWrite}, 1s);
  }

  void ReadSnapshots() {
    ASSERT_OK(cluster_.WaitUntilHealthy());
    simulation_.RunFor(10s);
    for (const std::string name : {"disk@s", "other@s"}) {
      ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: '" + name + "' gateway: 'gateway-0'"));
      ASSERT_OK(ReadDisk(0, name));
    }
  }
};

TEST_F(SnapshotGroupTest, LateOwnerTakesNoWriteThatDependsOnAnOmittedOne) {
  ASSERT_OK(WriteBlock(0, "disk"));
  ASSERT_OK(WriteBlock(1, "other"));
  ReadSnapshots();
  EXPECT_FALSE(HasReached("client.group_cut_expired"));
}

TEST_F(SnapshotGroupTest, WritesContinueWithoutMetadataServersAndTheGroupStartsAgain) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  ASSERT_OK(WriteBlock(0, "disk"));
  ASSERT_OK(WriteBlock(1, "other"));
  EXPECT_TRUE(HasReached("client.group_cut_expired"));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ReadSnapshots();
}

TEST_F(SnapshotGroupTest, DeadOwnerLeavesNoMember) {
  GetGateway(1).Kill();
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'single'"));
  EXPECT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).snapshots_size(), 1);
  GetGateway(1).Start();
  ReadSnapshots();
}

}  // namespace
}  // namespace petal
