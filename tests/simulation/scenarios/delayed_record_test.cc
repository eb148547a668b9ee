// A store writes its disk records only after its table of request IDs.

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

class DelayedRecordTest : public RecoveryScenario {
 protected:
  explicit DelayedRecordTest(uint64_t max_pending_bytes = BlockStoreOptions().max_pending_bytes)
      : RecoveryScenario({.storage_count = 2,
                          .drive_size = 256 * kMiB,
                          .block_store = {.max_pending_bytes = max_pending_bytes}}) {}

  // Each store rewrites its table after the restart, while the disk gets a new owner.
  void RecoverAfterARestart() {
    RestartServersAndGateways();
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(WriteDisk());
    DestroyMetadata();
    ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {}));
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  }

  int CountAttachments() {
    return cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).attachments_size();
  }
};

TEST_F(DelayedRecordTest, RecoveryAfterARestartKeepsTheAttachment) {
  ASSERT_NO_FATAL_FAILURE(RecoverAfterARestart());
  EXPECT_EQ(CountAttachments(), 1);
}

class SaturatedStoreRecordTest : public DelayedRecordTest {
 protected:
  SaturatedStoreRecordTest() : DelayedRecordTest(/*max_pending_bytes=*/16 * kKiB) {}
};

TEST_F(SaturatedStoreRecordTest, RecoveryKeepsTheAttachmentOfADelayedRecord) {
  ASSERT_NO_FATAL_FAILURE(RecoverAfterARestart());
  EXPECT_EQ(CountAttachments(), 1);
}

// The parameter is the latency of the drives in milliseconds.
class DelayedRecordPowerLossTest : public SaturatedStoreRecordTest,
                                   public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Latencies, DelayedRecordPowerLossTest, testing::Values(0, 1, 5, 20));

TEST_P(DelayedRecordPowerLossTest, RecordIsDurableWithTheFirstWriteOfTheNewOwner) {
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    DriveOptions& drive = node.GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = GetParam() * 1ms + 50us;
  }
  RestartServersAndGateways();
  ASSERT_TRUE(simulation_.RunUntil([&] { return !GetGateway(0).ListDisks().empty(); }, 30s));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}));
  DestroyMetadata();
  RestartServersAndGateways();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {}));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  EXPECT_EQ(CountAttachments(), 1);
}

}  // namespace
}  // namespace petal
