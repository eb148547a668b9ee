// The usable capacity of two servers is that of the smaller one, also while it is away.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class UnequalServersScenario : public MirrorScenario {
 protected:
  UnequalServersScenario()
      : MirrorScenario({.storage_count = 2,
                        .first_drive_size = 24 * kMiB,
                        .cluster = {.timing = {.expulsion_timeout = 20s}}}) {}
};

// The parameter is the length of the outage before the first write.
class UnequalServersTest : public UnequalServersScenario,
                           public ::testing::WithParamInterface<Duration> {};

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

using SyncingSmallerServerTest = UnequalServersScenario;

TEST_F(SyncingSmallerServerTest, DataThatItHasYetToCopyCounts) {
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
  ASSERT_OK(TakeOffline(GetStorage(0)));
  cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
  uint64_t offset = 0;
  while (RunRequest({RequestKind::kWrite, offset, kStripeSize}).ok()) offset += kStripeSize;
  GetStorage(0).GetDrives().front()->GetOptions().bytes_per_second = 4 * kMiB;
  GetStorage(0).Start();
  ASSERT_OK(WaitForState(GetStorage(0), "syncing"));
  simulation_.RunFor(1s);
  ASSERT_EQ(GetState(GetStorage(0)), "syncing");
  EXPECT_EQ(RunRequest({RequestKind::kWrite, offset, 4 * kMiB}).code(),
            StatusCode::kResourceExhausted);
  ASSERT_OK(cluster_.WaitUntilHealthy(2min));
}

// The smaller server fails in a full cluster.
class FullUnequalServersTest : public UnequalServersScenario {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
    cluster_.GetHistory().AllowError(StatusCode::kResourceExhausted);
    Status status;
    for (uint64_t offset = 0; status.ok(); offset += kStripeSize)
      status = RunRequest({RequestKind::kWrite, offset, kStripeSize});
    ASSERT_EQ(status.code(), StatusCode::kResourceExhausted);
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_EQ(WriteNewData(), StatusCode::kResourceExhausted);
    ASSERT_OK(TakeOffline(GetStorage(0)));
  }

  // The length exceeds the free space of the smaller server.
  StatusCode WriteNewData() { return RunRequest({RequestKind::kWrite, kGiB / 2, 4 * kMiB}).code(); }
};

TEST_F(FullUnequalServersTest, NewDataIsRefusedAfterTheNextHeartbeat) {
  simulation_.RunFor(1s);
  EXPECT_EQ(WriteNewData(), StatusCode::kResourceExhausted);
}

TEST_F(FullUnequalServersTest, KnownBugNewDataIsAdmittedUntilTheNextHeartbeat) {
  const StatusCode code = WriteNewData();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kResourceExhausted), "Which is: OK");
}

}  // namespace
}  // namespace petal
