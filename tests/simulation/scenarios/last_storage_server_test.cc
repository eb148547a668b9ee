// Commands while two of three storage servers and some metadata servers are down.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

class LastStorageServerTest : public RecoveryScenario {
 protected:
  explicit LastStorageServerTest(size_t metadata_count = 5)
      : RecoveryScenario({.metadata_count = metadata_count,
                          .storage_count = 3,
                          .cluster = {.default_copy_count = 3}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RecoveryScenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    simulation_.RunFor(10s);
  }

  // Kills storage-0, storage-1 and the last `metadata_count` metadata servers.
  void KillServers(size_t metadata_count) {
    for (size_t count = 1; count <= metadata_count; ++count)
      GetMetadata(cluster_.GetConfig().metadata_count - count).Kill();
    GetStorage(0).Kill();
    GetStorage(1).Kill();
    simulation_.RunFor(3s);
  }

  Status AttachDisk() {
    return cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1'").status();
  }

  // The expected failure. The command is committed, and lacks only its confirmation.
  void ExpectAttachmentToWaitForASecondServer() {
    const Status status = AttachDisk();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer to attach_disk");
    EXPECT_THAT(cluster_.CallAdmin("show_disk", "name: 'disk'").value().DebugString(),
                ::testing::HasSubstr("gateway-1"));
    GetStorage(0).Start();
    ASSERT_OK(AttachDisk());
  }
};

TEST_F(LastStorageServerTest, DiskIsAttachedWithFourOfFiveMembers) {
  KillServers(/*metadata_count=*/1);
  ASSERT_OK(AttachDisk());
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(WriteDisk(1));
}

TEST_F(LastStorageServerTest, CommandOnFourMembersSurvivesAnOldImageWithoutItsStorageServer) {
  // Servers that have kept running can prove the state without storage-2.
  for (const size_t index : {0, 1}) GetStorage(index).Pause();
  GetMetadata(4).Kill();
  simulation_.RunFor(20s);
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 100000"));
  GetStorage(2).PowerOff();
  for (size_t index = 0; index < 4; ++index) GetMetadata(index).PowerOff();
  GetMetadata(0).RestoreImage(image);
  // The third member of any quorum has the command, and reveals the image.
  for (const size_t index : {0, 1, 4}) GetMetadata(index).Start();
  for (const size_t index : {0, 1}) GetStorage(index).Start();
  EXPECT_FALSE(cluster_.CallAdmin("list_disks", "", 10s).ok());
  GetMetadata(2).Start();
  const SimulatedCluster::AdminResult response = cluster_.CallAdmin("show_disk", "name: 'disk'");
  ASSERT_OK(response);
  EXPECT_THAT(response->DebugString(), ::testing::HasSubstr("100000"));
}

TEST_F(LastStorageServerTest, KnownBugNoDiskIsAttachedWithThreeOfFiveMembers) {
  KillServers(/*metadata_count=*/2);
  ExpectAttachmentToWaitForASecondServer();
}

class ThreeMemberLastStorageServerTest : public LastStorageServerTest {
 protected:
  ThreeMemberLastStorageServerTest() : LastStorageServerTest(/*metadata_count=*/3) {}
};

TEST_F(ThreeMemberLastStorageServerTest, KnownBugNoDiskIsAttachedWithTwoOfThreeMembers) {
  KillServers(/*metadata_count=*/1);
  ExpectAttachmentToWaitForASecondServer();
}

}  // namespace
}  // namespace petal
