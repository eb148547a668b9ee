// A store writes its disk records only after its table of request IDs.

#include <gtest/gtest-spi.h>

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

TEST_F(SaturatedStoreRecordTest, KnownBugRecoveryDropsTheAttachmentOfADelayedRecord) {
  ASSERT_NO_FATAL_FAILURE(RecoverAfterARestart());
  ASSERT_TRUE(HasReached("recovery.stale_disk_record"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountAttachments(), 1), "CountAttachments");
}

}  // namespace
}  // namespace petal
