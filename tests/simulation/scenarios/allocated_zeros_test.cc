#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class AllocatedZerosTest : public MirrorScenario {
 protected:
  AllocatedZerosTest() : MirrorScenario({.storage_count = 2}) {}
};

TEST_F(AllocatedZerosTest, SnapshotContainsAllOfALongRequestAndDoesNotWaitForIt) {
  constexpr uint64_t kSize = 24 * kMiB;
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kSize)));
  simulation_.RunFor(1s);
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kSize}));
  for (const StorageNode* node : {left_, right_}) {
    DriveOptions& drive = node->GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = 10ms;
  }
  const auto result = std::make_shared<std::optional<Status>>();
  GetGateway(0).SubmitRequest("disk", {RequestKind::kWriteAllocatedZeroes, 1, kSize - 2},
                              [result](const Status& status) { *result = status; });
  simulation_.RunFor(25ms);
  ASSERT_OK(CreateSnapshot("during"));
  EXPECT_FALSE(result->has_value());
  EXPECT_TRUE(HasReached("client.cut_during_repeated_zeros"));
  for (const char* name : {"disk", "disk@during"}) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), name, {RequestKind::kRead, 0, kSize}));
  }
  EXPECT_EQ(*result, absl::OkStatus());
  // Every block is allocated, and the snapshot holds none of the old data.
  EXPECT_NEAR(left_->GetStores().front()->GetUsage().used_bytes, kSize, kStripeSize);
}

}  // namespace
}  // namespace petal
