#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class IsolatedGatewayTest : public MirrorScenario {
 protected:
  IsolatedGatewayTest() : MirrorScenario({.storage_count = 3}) {}
};

TEST_F(IsolatedGatewayTest, IdleDiskOutlastsTheRestartOfAServerWithoutTheLeader) {
  simulation_.RunFor(2min);
  ASSERT_OK(TakeOffline(*left_));
  cluster_.PartitionFromMetadata(GetGateway(0));
  left_->Start();
  simulation_.RunFor(2min);
  ASSERT_OK(ReadDisk());
  ASSERT_OK(WriteDisk());
  EXPECT_EQ(GetState(*left_), "current");
}

TEST_F(IsolatedGatewayTest, SharedOwnerWithoutStorageYieldsTheDiskUntilItHasAPath) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  network_.Partition({"gateway-0"}, {"storage-0", "storage-1", "storage-2"});
  const auto result = std::make_shared<std::optional<Status>>();
  GetGateway(0).SubmitRequest("disk", kReadFirstBlock,
                              [result](const Status& status) { *result = status; });
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock, 8s));
  for (int count = 0; count < 20; ++count) {
    simulation_.RunFor(1s);
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock, 100ms));
  }
  network_.Heal();
  simulation_.RunFor(5s);
  EXPECT_EQ(*result, absl::OkStatus());
}

TEST_F(IsolatedGatewayTest, GatewayWithHundredsOfStalledDisksKeepsItsSession) {
  constexpr int kDiskCount = 400;
  for (int index = 0; index < kDiskCount; ++index) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'disk-{}' slot_count: 2 size_bytes: {}", index, kMiB)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk",
                                 fmt::format("name: 'disk-{}' gateway: 'gateway-0'", index)));
  }
  ASSERT_OK(cluster_.WaitUntilHealthy());
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
  for (int index = 0; index < kDiskCount; ++index) {
    GetGateway(0).SubmitRequest(fmt::format("disk-{}", index), kReadFirstBlock);
  }
  simulation_.RunFor(15s);
  const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
  std::set<std::string> kinds;
  for (const auto& problem : status.problem_counts()) kinds.insert(problem.kind());
  EXPECT_TRUE(kinds.contains("disk_stalled"));
  EXPECT_FALSE(kinds.contains("gateway_down"));
}

}  // namespace
}  // namespace petal
