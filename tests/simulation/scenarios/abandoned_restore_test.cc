#include <gtest/gtest-spi.h>

#include "client/temporary_gateway.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class AbandonedRestoreTest : public Scenario {
 protected:
  // Begins a rollback, kills its command, and waits until the leader has noticed.
  void KillRollback() {
    ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'source'"));
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    SimulatedProcess command(simulation_, "command");
    command.Emplace<TemporaryGateway>(
        command, command.GetNetwork(),
        ClientOptions{.cluster = cluster_.GetConfig().cluster, .name = "rollback-00000001"}, 1h);
    simulation_.RunFor(1s);
    ASSERT_OK(cluster_.CallAdmin("begin_restore", "disk: 'disk' gateway: 'rollback-00000001'"));
    for (const char* name : {"disk", "disk@source", "disk@rollback-00000001"}) {
      ASSERT_OK(cluster_.CallAdmin(
          "attach_disk",
          fmt::format("name: '{}' gateway: 'rollback-00000001' is_for_restore: true", name)));
    }
    command.Crash(CrashKind::kKill);
    simulation_.RunFor(40s);
  }
};

TEST_F(AbandonedRestoreTest, KnownBugDiskOfAKilledRollbackWaitsForAnOperator) {
  ASSERT_NO_FATAL_FAILURE(KillRollback());
  simulation_.RunFor(5min);
  const Status status =
      GetStatus(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "rollback-00000001");
}

TEST_F(AbandonedRestoreTest, LeaderDetachesAKilledRollbackAndKeepsItsUndoSnapshot) {
  ASSERT_NO_FATAL_FAILURE(KillRollback());
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'source'"));
  const pb::DiskInfo disk = cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0);
  EXPECT_EQ(disk.undo_snapshot(), "rollback-00000001");
  EXPECT_EQ(
      GetStatus(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'")).code(),
      StatusCode::kFailedPrecondition);
  ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'disk'"));
}

}  // namespace
}  // namespace petal
