// A write that a takeover abandons has replaced the last intact copy of its block.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class AbandonedOverwriteTest : public MirrorScenarioWithServers<3>,
                               public testing::WithParamInterface<DiskRequest> {};

TEST_P(AbandonedOverwriteTest, KnownBugSyncReplacesTheIntactBlockByDamage) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*right_);
  ASSERT_OK(WriteToOneReplica(*left_, *right_, GetParam()));
  left_->Kill();
  CrashOwner();
  GetGateway(0).Start();
  ASSERT_OK(WaitForState(*left_, "offline"));
  simulation_.RunFor(5s);
  left_->Start();
  simulation_.RunFor(10s);
  const bool is_readable = RunRequest(kReadFirstBlock).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
}

INSTANTIATE_TEST_SUITE_P(Writes, AbandonedOverwriteTest,
                         testing::Values(DiskRequest{RequestKind::kWrite},
                                         DiskRequest{RequestKind::kWrite, 512, 512}));

}  // namespace
}  // namespace petal
