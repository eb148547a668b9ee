// A damaged block counts as one checksum error, whichever read finds it.

#include <gmock/gmock.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class ChecksumErrorTest : public MirrorScenario {
 protected:
  explicit ChecksumErrorTest(size_t storage_count = 2)
      : MirrorScenario({.storage_count = storage_count}) {}

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status").value().status(); }

  // Returns the text of the "checksum_errors" problems.
  std::string DescribeChecksumErrors() {
    std::string text;
    const pb::ClusterStatus status = GetClusterStatus();
    for (const pb::ProblemInfo& problem : status.problem_details()) {
      if (problem.kind() == "checksum_errors") text += problem.ShortDebugString();
    }
    return text;
  }
};

TEST_F(ChecksumErrorTest, SealCountsEachDamagedBlockOfTheTail) {
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, 3 * kBlockSize}));
  CrashOwner();
  simulation_.RunFor(100ms);
  for (uint64_t block = 0; block < 3; ++block)
    CorruptBlock(*left_, /*write=*/2, block * kBlockSize);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kRead, 3 * kBlockSize}));
  simulation_.RunFor(5s);
  ASSERT_TRUE(HasReached("repair.restore"));
  EXPECT_THAT(DescribeChecksumErrors(), testing::HasSubstr(" 3 checksum errors"));
}

TEST_F(ChecksumErrorTest, RepeatedReadsCountABlockOnce) {
  ASSERT_OK(TakeOffline(*right_));
  CorruptFirstBlock(*left_);
  ASSERT_EQ(RunRequest(kReadFirstBlock, 10s).code(), StatusCode::kDeadlineExceeded);
  EXPECT_THAT(DescribeChecksumErrors(), testing::HasSubstr(" 1 checksum error"));
  ASSERT_OK(ReadEachCopy());
}

class FailingDeviceTest : public ChecksumErrorTest {
 protected:
  FailingDeviceTest() : ChecksumErrorTest(/*storage_count=*/8) {}
};

TEST_F(FailingDeviceTest, DamageThatLargeReadsFindDrainsItsDevice) {
  simulation_.RunFor(3s);
  for (uint64_t offset = 0; offset < kDiskSize; offset += kBlockSize)
    CorruptBlock(*left_, /*write=*/1, offset);
  for (int count = 0; count < 60; ++count) {
    ASSERT_OK(ReadDisk());
    simulation_.RunFor(300ms);
  }
  ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
  simulation_.RunFor(30s);
  const pb::ClusterStatus status = GetClusterStatus();
  const int64_t failing_count =
      std::ranges::count(status.problem_details(), "device_failing", &pb::ProblemInfo::kind);
  EXPECT_EQ(failing_count, 1);
}

}  // namespace
}  // namespace petal
