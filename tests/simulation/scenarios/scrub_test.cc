#include <gmock/gmock.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr Duration kScrubPeriod = 200s;

class ScrubTest : public MirrorScenario {
 protected:
  ScrubTest()
      : MirrorScenario(
            {.storage_count = 2, .cluster = {.timing = {.scrub_period = kScrubPeriod}}}) {}

  // Replaces the first block of `node` behind the protocol's back, with a valid checksum.
  static void OverwriteFirstBlock(const StorageNode& node) {
    const ReplicaProgress progress = GetProgress(node);
    const DriveBlock data{1};
    auto& store = const_cast<BlockStore&>(*node.GetStores().front());
    ASSERT_OK(store.Write({1, 0}, {progress.last, progress.acknowledged, 1}, 0, data));
  }

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status").value().status(); }
};

TEST_F(ScrubTest, PassIsPacedAndSurvivesFrequentRestarts) {
  // Each boot has the time for two of the four steps of a pass.
  ASSERT_OK(cluster_.CallAdmin("resize_disk", "name: 'disk' size_bytes: 4194304"));
  simulation_.RunFor(1s);
  ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize, kDiskSize}));
  GetCoverageCounts().erase("scrub.pass");
  for (int boot = 0; boot < 4; ++boot) {
    if (boot < 2) {
      EXPECT_FALSE(HasReached("scrub.pass"));
    }
    simulation_.RunFor(kScrubPeriod * 6 / 10);
    for (StorageNode* node : {left_, right_}) {
      node->Kill();
      node->Start();
    }
  }
  EXPECT_TRUE(HasReached("scrub.pass"));
}

TEST_F(ScrubTest, DifferentIntactCopiesAreReportedUntilTheBlockIsWritten) {
  OverwriteFirstBlock(*left_);
  simulation_.RunFor(2 * kScrubPeriod);
  EXPECT_EQ(GetClusterStatus().mismatched_segment_count(), 1);
  EXPECT_THAT(GetClusterStatus().problems(), testing::Contains(testing::HasSubstr("differ")));
  EXPECT_THAT(cluster_.CallAdmin("list_events").value().DebugString(),
              testing::HasSubstr("segment 0 of disk disk differ"));
  EXPECT_EQ(
      cluster_.CallAdmin("scrub_disk", "name: 'disk'").value().scrub().mismatched_replica_count(),
      2);

  ASSERT_OK(RunRequest(kWriteFirstBlock));
  EXPECT_EQ(cluster_.CheckSafety().code(), StatusCode::kDataLoss);
  simulation_.RunFor(2 * kScrubPeriod);
  EXPECT_EQ(GetClusterStatus().mismatched_segment_count(), 0);
}

TEST_F(ScrubTest, WriteThatReachedOneReplicaIsNotAMismatch) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  const pb::ScrubResult result = cluster_.CallAdmin("scrub_disk", "name: 'disk'").value().scrub();
  EXPECT_EQ(result.verified_bytes(), kDiskSize);
  EXPECT_EQ(result.mismatched_replica_count(), 0);
  EXPECT_EQ(result.partly_compared_replica_count(), 0);
}

}  // namespace
}  // namespace petal
