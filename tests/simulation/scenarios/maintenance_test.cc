#include <gmock/gmock.h>

#include "simulation/scenarios/problem_scenario.h"

namespace petal {
namespace {

class MaintenanceScenario : public ProblemScenario {
 protected:
  MaintenanceScenario(size_t storage_count, uint32_t copy_count, size_t drive_count = 1)
      : ProblemScenario(
            {.storage_count = storage_count,
             .min_drive_count = drive_count,
             .max_drive_count = drive_count,
             .cluster = {.timing = {.expulsion_timeout = 150s}, .default_copy_count = copy_count}},
            /*slot_count=*/copy_count == 2 ? 2 : 4) {}

  SimulatedCluster::AdminResult SetMaintenance(const StorageNode& node, Duration duration) {
    return cluster_.CallAdmin("set_maintenance", fmt::format("name: '{}' duration_ms: {}",
                                                             node.GetName(), duration / 1ms));
  }
};

// The parameter is the copy count.
class MaintenanceTest : public MaintenanceScenario, public testing::WithParamInterface<uint32_t> {
 protected:
  MaintenanceTest() : MaintenanceScenario(/*storage_count=*/5, GetParam()) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MaintenanceScenario::SetUp());
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  }
};

INSTANTIATE_TEST_SUITE_P(Copies, MaintenanceTest, testing::Values(2, 3));

TEST_P(MaintenanceTest, PostponesRemirroringUntilItExpiresAlsoUnderANewLeader) {
  ASSERT_OK(SetMaintenance(*left_, 200s));
  EXPECT_EQ(GetState(*left_), "offline");
  MetadataNode* leader = cluster_.FindLeader();
  leader->Kill();
  ExpectProblem({.kind = ProblemKind::kServerMaintenance, .node = left_->GetName()},
                "into maintenance");
  leader->Start();
  EXPECT_EQ(GetState(*left_), "offline");
  left_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 20ms));
  simulation_.RunFor(180s);
  EXPECT_EQ(GetClusterStatus().repair_bytes_total(), 0);
  EXPECT_FALSE(HasReached("metadata.move_slots"));
  ASSERT_OK(cluster_.WaitUntilHealthy(20s));
  EXPECT_TRUE(HasReached("metadata.maintenance_expired"));
  ASSERT_OK(ReadDisk());
}

TEST_P(MaintenanceTest, PostponesRemirroringOfACrashedServerUntilItIsEnded) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(SetMaintenance(*left_, 2h));
  simulation_.RunFor(160s);
  EXPECT_FALSE(HasReached("metadata.move_slots"));
  ASSERT_OK(SetMaintenance(*left_, 0s));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  EXPECT_EQ(SetMaintenance(*left_, 2h).status().code(), StatusCode::kFailedPrecondition);
}

TEST_P(MaintenanceTest, ServerRejoinsAfterItsRestartOrAnEarlyEnd) {
  ASSERT_OK(SetMaintenance(*left_, 2h));
  left_->Kill();
  ASSERT_OK(WriteDisk());
  left_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  for (int count = 0; count < 2; ++count) ASSERT_OK(SetMaintenance(*left_, 2h));
  EXPECT_EQ(GetState(*left_), "offline");
  ASSERT_OK(WriteDisk());
  for (int count = 0; count < 2; ++count) ASSERT_OK(SetMaintenance(*left_, 0s));
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));
  ExpectNoProblems();
  ASSERT_OK(ReadDisk());
}

TEST_P(MaintenanceTest, IsRefusedForTheLastCopyAndYieldsWhenThatFails) {
  while (CountReplicas("current") > 1) ASSERT_OK(SetMaintenance(*FindReplica("current"), 2h));
  StorageNode& survivor = *FindReplica("current");
  EXPECT_THAT(GetMessage(SetMaintenance(survivor, 2h).status()),
              testing::HasSubstr("has no current copy without"));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  survivor.Kill();
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 2s));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kDiskSize}, 2s));
}

class TwoServerMaintenanceTest : public MaintenanceScenario {
 protected:
  TwoServerMaintenanceTest() : MaintenanceScenario(/*storage_count=*/2, /*copy_count=*/2) {}
};

TEST_F(TwoServerMaintenanceTest, ServerKeepsTheSecondCopyUntilItStops) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  const auto response = SetMaintenance(*left_, 2h);
  ASSERT_OK(response);
  EXPECT_THAT(response->notices(), testing::ElementsAre(testing::HasSubstr("until it is stopped")));
  ASSERT_OK(WriteDisk());
  EXPECT_EQ(SetMaintenance(*right_, 2h).status().code(), StatusCode::kFailedPrecondition);
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(1);
  left_->Kill();
  ASSERT_OK(WriteDisk());
}

// The parameter is whether the server has restarted before its drive dies.
class DriveFailureInMaintenanceTest : public MaintenanceScenario,
                                      public testing::WithParamInterface<bool> {
 protected:
  DriveFailureInMaintenanceTest()
      : MaintenanceScenario(/*storage_count=*/4, /*copy_count=*/2, /*drive_count=*/2) {}
};

INSTANTIATE_TEST_SUITE_P(Restart, DriveFailureInMaintenanceTest, testing::Bool());

TEST_P(DriveFailureInMaintenanceTest, DriveIsRemirroredOnceItsServerRunsWithoutIt) {
  const size_t drive_index =
      left_->GetStores()[0]->GetUsedBytes({.disk = 1, .index = 0}) == 0 ? 1 : 0;
  ASSERT_OK(SetMaintenance(*left_, 2h));
  if (GetParam()) {
    left_->PowerOff();
    simulation_.RunFor(160s);
    left_->Start();
    simulation_.RunFor(5s);
  }
  EXPECT_FALSE(HasReached("metadata.move_slots"));
  left_->GetDrives()[drive_index]->SetHung(true);
  simulation_.RunFor(140s);
  EXPECT_TRUE(HasReached("metadata.early_evacuation"));
  EXPECT_FALSE(HasReached("metadata.expel"));
  simulation_.RunFor(100s);
  EXPECT_TRUE(HasReached("metadata.expel"));
  EXPECT_EQ(CountReplicas("current"), 2);
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
