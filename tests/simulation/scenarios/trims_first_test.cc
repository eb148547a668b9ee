// A repair frees the space of trimmed blocks before it needs space for new ones.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The parameter is the length of the change logs.
class TrimsFirstTest : public MirrorScenario, public ::testing::WithParamInterface<size_t> {
 protected:
  TrimsFirstTest()
      : MirrorScenario({.storage_count = 3,
                        .drive_size = 24 * kMiB,
                        .storage = {.max_change_count = GetParam()}}) {}

  // While right_ is away, 85% of the usable capacity moves to lower offsets.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
    ASSERT_OK(CreateSnapshot("old"));
    const uint64_t usable_bytes = cluster_.CallAdmin("get_status")->status().usable_bytes();
    length_ = (usable_bytes * 85 / 100 - kDiskSize) / kStripeSize * kStripeSize;
    ASSERT_OK(AccessRange(RequestKind::kWrite, kHighOffset));
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(AccessRange(RequestKind::kWriteZeroes, kHighOffset));
    simulation_.RunFor(12s);
    ASSERT_OK(AccessRange(RequestKind::kWrite, 0));
    simulation_.RunFor(6s);
  }

  Status AccessRange(RequestKind kind, uint64_t offset) {
    for (uint64_t position = offset; position < offset + length_; position += kStripeSize) {
      PETAL_RETURN_IF_ERROR(RunRequest({kind, position, kStripeSize}));
    }
    return absl::OkStatus();
  }

  void CheckContent() {
    ASSERT_OK(AccessRange(RequestKind::kRead, 0));
    ASSERT_OK(AccessRange(RequestKind::kRead, kHighOffset));
    ASSERT_OK(ReadDisk(0, "disk@old"));
  }

  static constexpr uint64_t kHighOffset = 512 * kMiB;
  uint64_t length_ = 0;
};

TEST_P(TrimsFirstTest, SyncEnds) {
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
  left_->Kill();
  CheckContent();
}

TEST_P(TrimsFirstTest, DeferredMergeEnds) {
  left_->Kill();
  right_->Start();
  CheckContent();
  EXPECT_TRUE(HasReached("repair.merge_deferred"));
}

TEST_P(TrimsFirstTest, MergeUnderASealEnds) {
  left_->Kill();
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  right_->Start();
  CheckContent();
  EXPECT_FALSE(HasReached("repair.merge_deferred"));
}

TEST_P(TrimsFirstTest, SalvageEnds) {
  // The survivor then takes a write alone.
  StorageNode& spare = *FindReplica("spare");
  ASSERT_OK(TakeOffline(spare));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kHighOffset - 2 * kStripeSize, 2 * kStripeSize}));
  left_->Kill();
  right_->Start();
  spare.Start();
  simulation_.RunFor(6s);
  const auto change_attachments = [&](const std::string& action) {
    for (const char* name : {"disk", "disk@old"}) {
      ASSERT_OK(cluster_.CallAdmin(action, fmt::format("name: '{}' gateway: 'gateway-0'", name)));
    }
  };
  change_attachments("detach_disk");
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  change_attachments("attach_disk");
  CheckContent();
}

INSTANTIATE_TEST_SUITE_P(ChangeLogLengths, TrimsFirstTest, ::testing::Values(4, 1 << 20));

}  // namespace
}  // namespace petal
