#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class CopyCursorTest : public MirrorScenario {
 protected:
  CopyCursorTest()
      : MirrorScenario(
            {.storage_count = 2, .storage = {.max_change_count = 4, .repair_batch_records = 1}}) {}
};

// After a crash between the two, a recovery could not tell the age of the copied records.
TEST_F(CopyCursorTest, AdvancesTogetherWithTheCopiedRecords) {
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  simulation_.RunFor(6s);
  ASSERT_OK(cluster_.CallAdmin(
      "create_disk", fmt::format("name: 'busy' slot_count: 2 size_bytes: {}", kDiskSize)));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'busy' gateway: 'gateway-0'"));
  right_->Kill();
  right_->Wipe();
  network_.SetLinkLatency(left_->GetName(), right_->GetName(), 10ms);
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.full_copy"));
  // Under load, the copy sometimes waits for each commit.
  ClosedLoop load(simulation_, cluster_, "busy", 2, kBlockSize, kDiskSize);
  const BlockStore& store = *right_->GetStores().front();
  bool is_cursor_behind = false;
  const auto is_copied = [&] {
    const uint64_t block_count = store.GetUsedBytes({1, 0}) / kBlockSize;
    is_cursor_behind |= GetProgress(*right_).gap.value_or(Gap()).copy_cursor < block_count;
    return block_count == kDiskSize / kBlockSize / 2;
  };
  ASSERT_TRUE(simulation_.RunUntil(is_copied, 60s));
  EXPECT_FALSE(is_cursor_behind);
  ASSERT_OK(load.Stop());
}

}  // namespace
}  // namespace petal
