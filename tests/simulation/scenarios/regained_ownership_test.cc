#include "protocol/geometry.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// gateway-0 owns a disk that it shares with gateway-1.
class RegainedOwnershipTest : public Scenario {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  }

  void PartitionOwnerFromFirstSegment() {
    const pb::AdminResponse response = cluster_.CallAdmin("show_disk", "name: 'disk'").value();
    for (const pb::ReplicaInfo& replica : response.disks(0).segments(0).replicas()) {
      network_.Partition({"gateway-0"}, {replica.server()});
    }
  }

  void PartitionOwnerFromStorage() {
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      network_.Partition({"gateway-0"}, {node.GetName()});
    }
  }

  // These leave their requests pending.
  void StartAdminCall(const std::string& action, const std::string& fields) {
    cluster_.CallAdmin(action, fields, 20ms).IgnoreError();
  }
  void RequestRelease() { cluster_.RunRequest(GetGateway(1), "disk", {}, 20ms).IgnoreError(); }

  std::vector<uint8_t> ReadContent(Disk& disk) {
    std::vector<uint8_t> content(kDiskSize);
    std::optional<Status> result;
    disk.Read(0, content, [&](const Status& status) { result = status; });
    PETAL_CHECK(simulation_.RunUntil([&] { return result.has_value(); }, 1min) && result->ok());
    return content;
  }

  std::optional<Status> result_;
};

TEST_F(RegainedOwnershipTest, SnapshotThatArrivesWithTheGenerationHoldsAllOfAnUnfinishedWrite) {
  PartitionOwnerFromFirstSegment();
  GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, 0, kDiskSize},
                              [this](const Status& status) { result_ = status; });
  simulation_.RunFor(100ms);
  PartitionOwnerFromStorage();
  simulation_.RunFor(4s);
  RequestRelease();
  cluster_.PartitionFromMetadata(GetGateway(0));
  StartAdminCall("attach_disk", "name: 'disk' gateway: 'gateway-0' force: true");
  simulation_.RunFor(200ms);
  StartAdminCall("create_snapshot", "disk: 'disk' snapshot: 'first'");
  network_.ResetConnections("gateway-0");
  network_.Heal();
  simulation_.RunFor(30s);
  EXPECT_EQ(result_, absl::OkStatus());
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@first' gateway: 'gateway-0'"));
  const auto disks = GetGateway(0).ListDisks();
  EXPECT_TRUE(ReadContent(*disks.at(0)) == ReadContent(*disks.at(1)));
}

TEST_F(RegainedOwnershipTest, RequestFromTheCallbackOfAHeldWriteFollowsDeferredRequests) {
  constexpr uint64_t kOffset = 2 * kStripeSize;
  PartitionOwnerFromFirstSegment();
  GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite});
  StartAdminCall("create_snapshot", "disk: 'disk' snapshot: 'first'");
  GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, kOffset}, [this](const Status&) {
    GetGateway(0).SubmitRequest("disk", {RequestKind::kWriteZeroes, kOffset + kBlockSize},
                                [this](const Status& status) { result_ = status; });
  });
  RequestRelease();
  ASSERT_TRUE(HasReached("client.hold_for_cut"));
  GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite, kOffset + kBlockSize});
  StartAdminCall("attach_disk", "name: 'disk' gateway: 'gateway-0' force: true");
  network_.Heal();
  simulation_.RunFor(30s);
  EXPECT_EQ(result_, absl::OkStatus());
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
