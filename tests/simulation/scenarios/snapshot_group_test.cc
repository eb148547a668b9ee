#include "protocol/geometry.h"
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

class RepeatedGroupCutTest : public Scenario {
 protected:
  RepeatedGroupCutTest() : Scenario({.storage_count = 4, .gateway_count = 2}) {}

  void SetFirstSegmentHung(bool is_hung) {
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (std::ranges::count(segment_.replicas(), node.GetName(), &pb::ReplicaInfo::server) != 0)
        node.GetDrives()[0]->SetHung(is_hung);
    }
  }

  void SubmitWrite(uint64_t offset) {
    ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, offset, kBlockSize},
                                            [this](const Status& status) {
                                              ASSERT_OK(status);
                                              ++acknowledged_count_;
                                            }));
  }

  pb::SegmentInfo segment_;
  int acknowledged_count_ = 0;
};

TEST_F(RepeatedGroupCutTest, WriteHeldForAnAbortedCutIsAcknowledgedBeforeTheNextIsReported) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", fmt::format("name: 'other' size_bytes: {}", kMiB)));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-1'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, 0, 4 * kStripeSize}));
  segment_ = cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).segments(0);
  SetFirstSegmentHung(true);
  SubmitWrite(0);
  const auto result = cluster_.CallAdmin(
      "create_snapshot_group",
      "members { disk: 'disk' snapshot: 's' } members { disk: 'other' snapshot: 's' }", 100ms);
  ASSERT_TRUE(absl::IsDeadlineExceeded(result.status()));
  SubmitWrite(2 * kStripeSize);
  ASSERT_OK(cluster_.WaitForMark("client.hold_for_cut"));
  // gateway-1 aborts the cut, and the next view of gateway-0 already has the second one.
  network_.Isolate("gateway-0");
  simulation_.RunFor(1s);
  network_.ResetConnections("gateway-0");
  network_.Heal();
  simulation_.RunFor(400ms);
  ASSERT_TRUE(HasReached("client.group_cut_expired"));
  ASSERT_EQ(acknowledged_count_, 0);
  SetFirstSegmentHung(false);
  ASSERT_TRUE(simulation_.RunUntil([&] { return acknowledged_count_ != 0; }, 1s));
  simulation_.RunFor(1us);  // Less than any message takes.
  EXPECT_EQ(acknowledged_count_, 2);
}

}  // namespace
}  // namespace petal
