// A node that could be a witness never returns, and no operator runs `server trust`.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/cluster/backup_command.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

// The gateway of a killed rollback remains the last owner of the disk.
class KilledRollbackTest : public MirrorScenario {
 protected:
  KilledRollbackTest() : MirrorScenario({.storage_count = 2}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'old'"));
    ASSERT_OK(WriteDisk());
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  }

  void KillRollbackAtFirstWrite() {
    const Version start_version = GetProgress(*left_).last;
    command_.StartRollback("disk", "old");
    const auto has_written = [&] {
      const Version last = GetProgress(*left_).last;
      return last.generation > start_version.generation && last.sequence != 0;
    };
    ASSERT_TRUE(simulation_.RunUntil(has_written, 30s));
    ASSERT_FALSE(command_.IsFinished());
    command_.Crash(CrashKind::kKill);
  }

  void RepeatRollbackAndReadDisk() {
    command_.StartRollback("disk", "old");
    ASSERT_OK(command_.WaitForResult());
    cluster_.GetHistory().RecordRestore("disk", "disk@old");
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(ReadDisk());
  }

  BackupCommand command_{simulation_, cluster_};
};

TEST_F(KilledRollbackTest, RepeatsAfterAPowerLossOfTheSite) {
  ASSERT_NO_FATAL_FAILURE(KillRollbackAtFirstWrite());
  for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
  simulation_.RunFor(40s);
  RepeatRollbackAndReadDisk();
}

TEST_F(KilledRollbackTest, RepeatsWithoutOneServerAfterAllProcessesAreKilled) {
  ASSERT_NO_FATAL_FAILURE(KillRollbackAtFirstWrite());
  for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  for (SimulatedNode* node : cluster_.ListNodes()) {
    if (node != right_) node->Start();
  }
  simulation_.RunFor(40s);
  RepeatRollbackAndReadDisk();
}

// The survivor could be an old image, and only the command could have told.
TEST_F(KilledRollbackTest, KnownBugRebootedSurvivorAwaitsTheKilledCommand) {
  right_->Kill();
  ASSERT_NO_FATAL_FAILURE(KillRollbackAtFirstWrite());
  left_->PowerOff();
  for (StorageNode* node : {left_, right_}) node->Start();
  simulation_.RunFor(60s);
  const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status.health(), "unavailable"), "unavailable");
  EXPECT_THAT(status.problems(), Contains(HasSubstr("the return of export-")));
  ASSERT_OK(TrustServer(*left_));
  RepeatRollbackAndReadDisk();
}

// A storage server is expelled and re-mirrored. Then the site loses power.
class ExpelledWitnessTest : public MirrorScenario {
 protected:
  ExpelledWitnessTest()
      : MirrorScenario({.metadata_count = 1, .cluster = {.timing = {.expulsion_timeout = 5s}}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    right_->PowerOff();
    ASSERT_OK(cluster_.WaitForMark("metadata.expel"));
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(WriteDisk());
  }

  void RebootOtherNodes() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node != right_) node->Start();
    }
    simulation_.RunFor(15s);
  }
};

TEST_F(ExpelledWitnessTest, SoleMetadataServerDoesNotAwaitARemovedServer) {
  ASSERT_OK(cluster_.CallAdmin("remove_server", "name: '" + right_->GetName() + "'"));
  RebootOtherNodes();
  ASSERT_OK(ReadDisk());
}

TEST_F(ExpelledWitnessTest, KnownBugSoleMetadataServerAwaitsAnExpelledServer) {
  RebootOtherNodes();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(GetGateway(0).IsReady()), "IsReady");
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().DebugString(),
              HasSubstr("metadata_unproven"));
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
