// The usable capacity of two servers is that of the smaller one, also while it is away.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The parameter is the length of the outage before the first write.
class UnequalServersTest : public MirrorScenario, public ::testing::WithParamInterface<Duration> {
 protected:
  UnequalServersTest()
      : MirrorScenario({.storage_count = 2,
                        .first_drive_size = 24 * kMiB,
                        .cluster = {.timing = {.expulsion_timeout = 20s}}}) {}
};

TEST_P(UnequalServersTest, DataWrittenDuringAnOutageFitsOnTheSmallerServer) {
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
  const uint64_t usable_bytes = cluster_.CallAdmin("get_status")->status().usable_bytes();
  ASSERT_OK(TakeOffline(GetStorage(0)));
  simulation_.RunFor(GetParam());
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  uint64_t offset = 0;
  Status status;
  for (; status.ok(); offset += kStripeSize)
    status = RunRequest({RequestKind::kWrite, offset, kStripeSize});
  EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
  EXPECT_GT(offset, usable_bytes * 9 / 10);
  ASSERT_OK(WriteDisk());
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(30s));
  ASSERT_OK(ReadEachCopy());
}

INSTANTIATE_TEST_SUITE_P(OutageLengths, UnequalServersTest, ::testing::Values(0s, 30s));

}  // namespace
}  // namespace petal
