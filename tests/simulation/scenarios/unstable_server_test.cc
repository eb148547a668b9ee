// A server that is up, but slow or unstable, keeps no data at reduced redundancy.

#include "metadata/rules/store_exclusions.h"
#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class UnstableServerTest : public MirrorScenario {
 protected:
  UnstableServerTest() : MirrorScenario({.storage_count = 5}) {}

  void CrashRepeatedly(int crash_count) {
    for (; crash_count > 0; --crash_count) {
      left_->Kill();
      ASSERT_OK(WriteDisk());
      simulation_.RunFor(2500ms);
      left_->Start();
      simulation_.RunFor(1500ms);
    }
  }
};

TEST_F(UnstableServerTest, RejoinsWithinSecondsOfItsLastFailure) {
  CrashRepeatedly(12);
  ASSERT_EQ(GetState(*left_), "offline");
  ASSERT_OK(cluster_.WaitUntilHealthy(17s));
  ASSERT_OK(ReadEachCopy());
}

TEST(StutterTest, ManyBypassesDelayTheReturnByFourSeconds) {
  using enum ExclusionEvent::Kind;
  StoreExclusions state;
  Time now{1h};
  const auto apply_event = [&](ExclusionEvent::Kind kind) {
    now += 300ms;
    state =
        ApplyExclusionEvent(state, {kind, ExclusionReason::kSlow}, now, /*max_rejoin_delay=*/5min);
  };
  apply_event(kHeartbeat);
  for (int count = 0; count < 10; ++count) {
    apply_event(kStart);
    apply_event(kEnd);
  }
  EXPECT_EQ(state.usable_time - now, 4s);
}

TEST_F(UnstableServerTest, ServerThatKeepsFailingIsReplacedAfterTheEvacuationDelay) {
  CrashRepeatedly(6);
  // The next home joins too late to be the spare.
  cluster_.AddStorageNode(/*size_factor=*/2);
  CrashRepeatedly(30);
  EXPECT_EQ(CountReplicas("current"), 2U);
  EXPECT_NE(GetState(*left_), "current");
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
  ASSERT_OK(ReadDisk());
}

// Its spare becomes the new home, and covers it until then.
TEST_F(UnstableServerTest, ServerThatKeepsFailingIsExpelledUntilItIsStable) {
  CrashRepeatedly(160);
  EXPECT_TRUE(HasReached("metadata.expel"));
  EXPECT_FALSE(HasReached("metadata.readmit"));
  EXPECT_EQ(CountReplicas("current"), 2U);
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
  ASSERT_OK(ReadDisk());
}

TEST_F(UnstableServerTest, SlowDeviceIsReplacedAfterTheEvacuationDelay) {
  ClosedLoop load(simulation_, cluster_, "disk", 4, kBlockSize, kDiskSize);
  simulation_.RunFor(200ms);
  left_->GetDrives().front()->GetOptions().added_write_latency = 100ms;
  ASSERT_OK(WaitForState(*left_, "offline"));
  ASSERT_OK(load.Stop());
  cluster_.AddStorageNode(/*size_factor=*/2);
  simulation_.RunFor(125s);
  EXPECT_EQ(CountReplicas("current"), 2U);
  EXPECT_NE(GetState(*left_), "current");
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
