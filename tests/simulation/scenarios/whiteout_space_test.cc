// Whiteouts have no data, so repair applies them first, and the scrub spends no time on them.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The parent of "clone" has one block in each half of a stripe, from kHighOffset on.
class WhiteoutTest : public MirrorScenario {
 protected:
  using MirrorScenario::MirrorScenario;

  Status CreateClone(uint64_t parent_length) {
    PETAL_RETURN_IF_ERROR(RunRequest({RequestKind::kWriteZeroes, 0, kDiskSize}));
    PETAL_RETURN_IF_ERROR(GetStatus(
        cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB))));
    for (uint64_t offset = 0; offset < parent_length; offset += kStripeSize / 2)
      PETAL_RETURN_IF_ERROR(RunRequest({RequestKind::kWrite, kHighOffset + offset}));
    PETAL_RETURN_IF_ERROR(CreateSnapshot("image"));
    PETAL_RETURN_IF_ERROR(
        GetStatus(cluster_.CallAdmin("create_disk", "name: 'clone' parent: 'disk@image'")));
    return ChangeAttachment("attach_disk");
  }

  Status ChangeAttachment(const std::string& action) {
    return GetStatus(cluster_.CallAdmin(action, "name: 'clone' gateway: 'gateway-0'"));
  }

  Status Send(const DiskRequest& request) {
    return cluster_.RunRequest(GetGateway(0), "clone", request);
  }

  static constexpr uint64_t kHighOffset = 512 * kMiB;
};

// While right_ is away, 75% of the usable capacity moves to lower offsets of the clone.
class WhiteoutsFirstTest : public WhiteoutTest {
 protected:
  WhiteoutsFirstTest() : WhiteoutTest({.storage_count = 3, .drive_size = 24 * kMiB}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(WhiteoutTest::SetUp());
    const uint64_t usable_bytes = cluster_.CallAdmin("get_status")->status().usable_bytes();
    length_ = usable_bytes * 75 / 100 / kStripeSize * kStripeSize;
    ASSERT_OK(CreateClone(length_));
    const pb::SegmentInfo segment =
        cluster_.CallAdmin("show_disk", "name: 'clone'")->disks(0).segments(0);
    left_ = FindStorage(segment.replicas(0).server());
    right_ = FindStorage(segment.replicas(1).server());
    ASSERT_OK(AccessRange(RequestKind::kWrite, kHighOffset));
    right_->Kill();
    ASSERT_OK(Send({RequestKind::kWriteZeroes, kHighOffset, length_}));
    simulation_.RunFor(12s);
    ASSERT_OK(AccessRange(RequestKind::kWrite, 0));
    simulation_.RunFor(6s);
  }

  Status AccessRange(RequestKind kind, uint64_t offset) {
    for (uint64_t position = offset; position < offset + length_; position += kStripeSize)
      PETAL_RETURN_IF_ERROR(Send({kind, position, kStripeSize}));
    return absl::OkStatus();
  }

  Status ReadClone() {
    PETAL_RETURN_IF_ERROR(AccessRange(RequestKind::kRead, 0));
    return AccessRange(RequestKind::kRead, kHighOffset);
  }

  uint64_t length_ = 0;
};

TEST_F(WhiteoutsFirstTest, SyncEnds) {
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
  left_->Kill();
  ASSERT_OK(ReadClone());
}

TEST_F(WhiteoutsFirstTest, MergeEnds) {
  left_->Kill();
  right_->Start();
  ASSERT_OK(ReadClone());
}

TEST_F(WhiteoutsFirstTest, SalvageEnds) {
  // The survivor then takes a write alone.
  StorageNode& spare = *std::ranges::find_if(cluster_.GetStorageNodes(), [&](const auto& node) {
    return &node != left_ && &node != right_;
  });
  spare.Kill();
  ASSERT_OK(Send({RequestKind::kWrite, kHighOffset - 2 * kStripeSize, 2 * kStripeSize}));
  left_->Kill();
  right_->Start();
  spare.Start();
  simulation_.RunFor(6s);
  ASSERT_OK(ChangeAttachment("detach_disk"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'clone'"));
  ASSERT_OK(ChangeAttachment("attach_disk"));
  ASSERT_OK(ReadClone());
}

class WhiteoutScrubTest : public WhiteoutTest {
 protected:
  static constexpr Duration kScrubPeriod = 100s;

  WhiteoutScrubTest()
      : WhiteoutTest({.storage_count = 2, .cluster = {.timing = {.scrub_period = kScrubPeriod}}}) {}
};

TEST_F(WhiteoutScrubTest, PassTakesOnePeriod) {
  constexpr uint64_t kLength = 16 * kMiB;
  ASSERT_OK(CreateClone(kLength));
  ASSERT_OK(Send({RequestKind::kWriteZeroes, kHighOffset, kLength}));
  GetCoverageCounts().erase("scrub.pass");
  simulation_.RunFor(5 * kScrubPeriod);
  // Each of the two servers may be within a pass.
  EXPECT_GE(GetCoverageCounts()["scrub.pass"], 2 * 4);
  EXPECT_LE(GetCoverageCounts()["scrub.pass"], 2 * 6);
}

}  // namespace
}  // namespace petal
