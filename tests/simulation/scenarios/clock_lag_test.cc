// A gateway whose clock is slow, or omits a suspension, reads no old data after a takeover.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class ClockLagTest : public MirrorScenarioWithServers<3> {
 protected:
  // Runs `action` while gateway-0 is suspended, and its clock stands still.
  void SuspendGateway(const std::function<void()>& action) {
    const Duration start_time = simulation_.GetElapsedTime();
    GetGateway(0).Pause();
    action();
    GetGateway(0).GetProcess().DelayClock(simulation_.GetElapsedTime() - start_time);
    GetGateway(0).Start();
  }

  // Reads for `duration`, while the gateway's clock runs at half the rate.
  void ReadWithSlowClock(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 40ms) {
      GetGateway(0).SubmitRequest("disk", kReadFirstBlock);
      simulation_.RunFor(20ms);
      SuspendGateway([&] { simulation_.RunFor(20ms); });
    }
  }

  // gateway-0 keeps a lease, and reaches only left_, which will miss the takeover.
  void IsolateOwner() {
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    cluster_.SplitNetwork({&GetGateway(0), left_});
  }

  void HandOver() {
    GetGateway(0).StartHandover();
    ASSERT_OK(cluster_.WaitForMark("handover.completed", 1s));
  }

  void OverwriteOnAnotherGateway() {
    ASSERT_OK(ForceTakeover());
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock));
  }
};

TEST_F(ClockLagTest, SuspendedOwnerReadsNothingAfterATakeover) {
  ASSERT_NO_FATAL_FAILURE(IsolateOwner());
  SuspendGateway([&] { OverwriteOnAnotherGateway(); });
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

TEST_F(ClockLagTest, SuccessorOfASuspendedOwnerReadsNothingAfterATakeover) {
  ASSERT_NO_FATAL_FAILURE(IsolateOwner());
  SuspendGateway([&] { OverwriteOnAnotherGateway(); });
  ASSERT_NO_FATAL_FAILURE(HandOver());
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

TEST_F(ClockLagTest, SuccessorInheritsNoVoidLease) {
  ASSERT_NO_FATAL_FAILURE(IsolateOwner());
  SuspendGateway([&] { OverwriteOnAnotherGateway(); });
  ASSERT_EQ(RunRequest(kReadFirstBlock, 200ms).code(), StatusCode::kDeadlineExceeded);
  ASSERT_NO_FATAL_FAILURE(HandOver());
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

// The replica that it reads from has requests without a pause.
TEST_F(ClockLagTest, SlowOwnerStopsReadingWithinTheLease) {
  ASSERT_NO_FATAL_FAILURE(IsolateOwner());
  ReadWithSlowClock(Timing().read_lease);
  EXPECT_EQ(RunRequest(kReadFirstBlock, 500ms).code(), StatusCode::kDeadlineExceeded);
}

TEST_F(ClockLagTest, SlowOwnerKeepsReadingWhileItCanRenewItsLease) {
  ReadWithSlowClock(10s);
  EXPECT_LE(GetGateway(0).ListPendingRequests().size(), 1);
  ASSERT_OK(ReadDisk());
}

class CloneClockLagTest : public ClockLagTest {
 protected:
  // gateway-0 reads the clone's first block directly from the parent, and reaches only left_.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClockLagTest::SetUp());
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'base'"));
    ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'clone' parent: 'disk@base'"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'clone' gateway: 'gateway-0'"));
    for (int count = 0; count < 100; ++count) ASSERT_TRUE(WaitForRead(StartRead()));
    ASSERT_TRUE(HasReached("client.direct_parent_read"));
    cluster_.SplitNetwork({&GetGateway(0), left_});
  }

  // Bypasses the History, which would fail the test for old data. The flag is set on success.
  std::shared_ptr<bool> StartRead() {
    const auto block = std::make_shared<std::vector<uint8_t>>(kBlockSize);
    auto is_read = std::make_shared<bool>(false);
    GetGateway(0).ListDisks().front()->Read(
        0, *block, [block, is_read](const Status& status) { *is_read = status.ok(); });
    return is_read;
  }

  bool WaitForRead(const std::shared_ptr<bool>& is_read) {
    return simulation_.RunUntil([&] { return *is_read; }, 10s);
  }

  void OverwriteCloneDuringSuspension() {
    SuspendGateway([&] {
      ASSERT_OK(
          cluster_.CallAdmin("attach_disk", "name: 'clone' gateway: 'gateway-1' force: true"));
      ASSERT_OK(cluster_.RunRequest(GetGateway(1), "clone", kWriteFirstBlock));
    });
  }
};

TEST_F(CloneClockLagTest, SuspendedOwnerOfACloneDoesNotReadItsParent) {
  ASSERT_NO_FATAL_FAILURE(OverwriteCloneDuringSuspension());
  EXPECT_FALSE(WaitForRead(StartRead()));
}

TEST_F(CloneClockLagTest, ReadSharesNoParentRequestFromBeforeTheSuspension) {
  // The first read reaches left_ before the suspension, and its reply arrives afterwards.
  network_.SetLinkLatency("gateway-0", left_->GetName(), 10ms);
  ASSERT_TRUE(WaitForRead(StartRead()));
  StartRead();
  simulation_.RunFor(15ms);
  ASSERT_NO_FATAL_FAILURE(OverwriteCloneDuringSuspension());
  EXPECT_FALSE(WaitForRead(StartRead()));
  EXPECT_TRUE(HasReached("client.direct_read_beside_parent_request"));
}

}  // namespace
}  // namespace petal
