#include <gtest/gtest.h>

#include "unit/blockstore/random_workload.h"
#include "unit/blockstore/store_fixture.h"

namespace petal::blockstore {
namespace {

class GrowthTest : public StoreFixture {
 protected:
  void FillStore() {
    while (WriteDurably(block_count_, MakeBlocks(block_count_ + 1, 16)).ok()) block_count_ += 16;
  }

  void GrowStore() {
    host.GetDrive().Enlarge(8 * kMiB);
    GetStore().StartGrowth();
    host.GetSimulation().RunFor(1s);
  }

  uint64_t block_count_ = 0;
};

TEST_F(GrowthTest, FullStoreUsesEachEnlargementAlsoIfASuperblockWriteIsLost) {
  FillStore();
  for (const uint64_t lost_location : {0, 1}) {
    const uint64_t old_count = block_count_;
    const DriveImage old_image = host.GetDrive().CopyImage();
    GrowStore();
    const uint64_t capacity_bytes = GetStore().GetUsage().capacity_bytes;
    FillStore();
    EXPECT_GT(block_count_ - old_count, 7 * kMiB / kBlockSize);
    host.Crash(CrashKind::kPowerLoss);
    DriveImage image = host.GetDrive().CopyImage();
    image[lost_location] = old_image.at(lost_location);
    host.GetDrive().RestoreImage(image);
    ASSERT_EQ(host.Open(), absl::OkStatus());
    EXPECT_EQ(GetStore().GetUsage().capacity_bytes, capacity_bytes);
    for (uint64_t block = 0; block < block_count_; ++block) ASSERT_EQ(ReadValue(block), block + 1);
  }
}

TEST(GrowthCrashTest, RecoversFromACrashDuringTheGrowth) {
  GetCoverageCounts().clear();
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    using enum RandomWorkload::IndexMode;
    RandomWorkload workload(seed, /*uses_intent_log=*/seed % 2 == 0,
                            seed % 4 < 2 ? kResident : kPaged);
    StoreHost& host = workload.GetHost();
    Random& random = host.GetSimulation().GetRandom();
    for (int round = 0; round < 6 && !HasFailure(); ++round) {
      workload.RunOperations(random.DrawBelow(200));
      host.GetDrive().Enlarge(2 * kMiB + random.DrawBelow(64) * kBlockSize);
      host.GetStore().StartGrowth();
      workload.RunOperations(random.DrawBelow(random.DrawOneOf({4, 150})));
      host.GetSimulation().RunFor(random.DrawDuration(0us, 2ms));
      host.Crash(random.DrawOneOf({CrashKind::kKill, CrashKind::kPowerLoss}));
      ASSERT_EQ(host.Open(), absl::OkStatus());
      workload.CheckRecovery();
    }
    workload.CheckQuiescentState();
  }
  EXPECT_GT(GetCoverageCounts()["blockstore.grown"], 0);
  EXPECT_GT(GetCoverageCounts()["blockstore.superblock_repaired"], 0);
}

}  // namespace
}  // namespace petal::blockstore
