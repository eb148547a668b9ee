#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

using FullHostTest = StoreFixture;

TEST_F(FullHostTest, BatchIsRepeatedUntilTheStorageUnderTheDeviceHasSpace) {
  ASSERT_EQ(WriteDurably(0, MakeBlocks(1)), absl::OkStatus());
  DriveOptions& options = host.GetDrive().GetOptions();
  options.error_code = StatusCode::kResourceExhausted;
  uint64_t value = 1;
  for (double* probability : {&options.write_error_probability, &options.flush_error_probability}) {
    *probability = 1;
    ASSERT_EQ(Write(1, MakeBlocks(++value)), absl::OkStatus());
    std::optional<Status> result;
    GetStore().WaitDurable([&result](const Status& status) { result = status; });
    host.GetSimulation().RunFor(5s);
    EXPECT_EQ(result, std::nullopt);
    EXPECT_GT(GetStore().GetOldestOperationAge(), 4s);
    EXPECT_EQ(ReadValue(0), 1);

    *probability = 0;
    host.GetSimulation().RunFor(1s);
    EXPECT_EQ(result, absl::OkStatus());
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    EXPECT_EQ(ReadValue(1), value);
  }
}

// A frame and a batch are written and flushed concurrently, and either may get the other's error.
TEST_F(FullHostTest, FailedFlushRepeatsTheWritesOfTheOtherWriter) {
  constexpr uint64_t kBlockCount = 400;
  host.GetOptions().intent_ring_block_count = 64;
  DriveOptions& options = host.GetDrive().GetOptions();
  options.error_code = StatusCode::kResourceExhausted;
  for (uint64_t first_value = 1; first_value < 20 * kBlockCount; first_value += kBlockCount) {
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    GetStore().SetIntentLogEnabled(true);
    options.flush_error_probability = 0.02;
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_EQ(Write(block, MakeBlocks(first_value + block)), absl::OkStatus());
      std::optional<Status> result;
      GetStore().WaitRecoverable([&result](const Status& status) { result = status; });
      host.GetSimulation().RunUntil([&] { return result.has_value(); }, 10s);
      ASSERT_EQ(result, absl::OkStatus());
    }
    options.flush_error_probability = 0;
    ASSERT_EQ(host.Restart(), absl::OkStatus());
    for (uint64_t block = 0; block < kBlockCount; ++block)
      ASSERT_EQ(ReadValue(block), first_value + block);
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.frame_written"], 1000);
  EXPECT_GT(host.GetDrive().GetCounters().error_count, 50);
}

// The growth writes the new trailer durably, beside the batches.
TEST_F(FullHostTest, FailedFlushOfAGrowthRepeatsTheBatch) {
  constexpr uint64_t kBlockCount = 300;
  DriveOptions& options = host.GetDrive().GetOptions();
  options.error_code = StatusCode::kResourceExhausted;
  options.flush_error_probability = 0.2;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    host.GetDrive().Enlarge(4 * kMiB);
    GetStore().StartGrowth();
    ASSERT_EQ(WriteDurably(block, MakeBlocks(block + 1)), absl::OkStatus());
  }
  options.flush_error_probability = 0;
  ASSERT_EQ(host.Restart(), absl::OkStatus());
  for (uint64_t block = 0; block < kBlockCount; ++block) ASSERT_EQ(ReadValue(block), block + 1);
  EXPECT_GT(GetCoverageCounts()["blockstore.grown"], 10);
}

}  // namespace
}  // namespace petal::blockstore
