#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

using FailoverTest = Scenario;

TEST_F(FailoverTest, ReturningServerAndSpareServeAfterSurvivorIsDestroyed) {
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
  GetStorage(1).PowerOff();
  GetStorage(0).Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(FailoverTest, RequestWaitsWhileNoCopyIsReachable) {
  for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
  EXPECT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(cluster_.WaitUntilHealthy(10s).code(), StatusCode::kDeadlineExceeded);
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(FailoverTest, ForcedOutGatewayNeitherWritesNorReadsStaleData) {
  GetGateway(0).Pause();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
  GetGateway(0).Start();
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kRead}));
  EXPECT_EQ(WriteDisk(0).code(), StatusCode::kAborted);
  ASSERT_OK(ReadDisk(1));
}

}  // namespace
}  // namespace petal
