#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class LimitTest : public Scenario {
 protected:
  // Returns once the gateway has the new limits.
  void SetLimits(const std::string& fields) {
    ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' " + fields));
    simulation_.RunFor(50ms);
  }

  void SubmitRequests(RequestKind kind, int count, uint64_t length = kBlockSize) {
    for (int i = 0; i < count; ++i) {
      ++pending_count_;
      const DiskRequest request{kind, i * length % kDiskSize, length};
      ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", request, [this](const Status& status) {
        --pending_count_;
        status_.Update(status);
      }));
    }
  }

  double MeasureCompletionSeconds() {
    const Duration start_time = simulation_.GetElapsedTime();
    EXPECT_TRUE(simulation_.RunUntil([&] { return pending_count_ == 0; }, 1min));
    return ToSeconds(simulation_.GetElapsedTime() - start_time);
  }

  int pending_count_ = 0;
  Status status_;
};

TEST_F(LimitTest, IopsLimitAppliesAfterTheBurstAndRefillsOnlyToIt) {
  SetLimits("iops: 100 burst_ms: 500");
  for (const RequestKind kind : {RequestKind::kRead, RequestKind::kWrite}) {
    SubmitRequests(kind, 250);
    EXPECT_NEAR(MeasureCompletionSeconds(), 2, 0.05);
    simulation_.RunFor(10s);
  }
  ASSERT_OK(status_);
}

TEST_F(LimitTest, RequestsLargerThanTheBurstCompleteAtTheLimit) {
  SetLimits("bytes_per_second: 1048576 burst_ms: 10");
  SubmitRequests(RequestKind::kWrite, 4, kMiB);
  EXPECT_NEAR(MeasureCompletionSeconds(), 3, 0.1);
  ASSERT_OK(status_);
}

TEST_F(LimitTest, ZeroingIsNotChargedForItsLength) {
  SetLimits("bytes_per_second: 65536");
  SubmitRequests(RequestKind::kWriteZeroes, 4, kMiB);
  EXPECT_LT(MeasureCompletionSeconds(), 0.1);
}

TEST_F(LimitTest, RemovingTheLimitReleasesQueuedRequests) {
  SetLimits("iops: 1");
  SubmitRequests(RequestKind::kWrite, 100);
  SetLimits("iops: 0");
  EXPECT_LT(MeasureCompletionSeconds(), 0.1);
  ASSERT_OK(status_);
}

TEST_F(LimitTest, QueuedRequestsDelayNeitherSnapshotNorDetachment) {
  SetLimits("iops: 1");
  SubmitRequests(RequestKind::kWrite, 100);
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'cut'", 500ms));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'", 500ms));
  EXPECT_LT(MeasureCompletionSeconds(), 0.1);
  EXPECT_EQ(status_.code(), StatusCode::kAborted);
}

TEST_F(LimitTest, QueuedRequestsDoNotDelayAChangeOfOwner) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  SetLimits("iops: 2");
  SubmitRequests(RequestKind::kWrite, 20);
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kRead}, 400ms));
  EXPECT_GT(MeasureCompletionSeconds(), 8);
  ASSERT_OK(status_);
}

}  // namespace
}  // namespace petal
