#include "simulation/cluster/backup_command.h"

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class BackupCommandTest : public Scenario {
 protected:
  Status RunSnapshotCommand(const char* action, const std::string& name) {
    return GetStatus(cluster_.CallAdmin(action, "disk: 'disk' snapshot: '" + name + "'"));
  }

  Status WriteAndCreateSnapshot(const std::string& name) {
    PETAL_RETURN_IF_ERROR(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}));
    return RunSnapshotCommand("create_snapshot", name);
  }

  pb::DiskInfo FetchDisk() { return cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0); }

  BackupCommand command_{simulation_, cluster_};
};

TEST_F(BackupCommandTest, SignalUndoesARollbackWhoseLimitExceedsTheTimeout) {
  ASSERT_OK(RunSnapshotCommand("create_snapshot", "old"));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' bytes_per_second: 65536"));
  command_.SetTimeout(5s);
  command_.StartRollback("disk", "old");
  // Each of the two chunks takes 16 s: first in the disk, then in the snapshot, then to write.
  simulation_.RunFor(70s);
  command_.Interrupt();
  EXPECT_THAT(GetMessage(command_.WaitForResult()), ::testing::HasSubstr("is unchanged"));
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' bytes_per_second: 0"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(ReadDisk());
}

TEST_F(BackupCommandTest, SignalEndsARateLimitedRollbackWithoutABacklog) {
  ASSERT_OK(RunSnapshotCommand("create_snapshot", "old"));
  for (uint64_t offset = 0; offset < kDiskSize; offset += 2 * kBlockSize)
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, offset}));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 1"));
  command_.StartRollback("disk", "old");
  simulation_.RunFor(20s);
  command_.Interrupt();
  simulation_.RunFor(20s);
  ASSERT_TRUE(command_.IsFinished());
  EXPECT_THAT(GetMessage(command_.WaitForResult()), ::testing::HasSubstr("is unchanged"));
}

TEST_F(BackupCommandTest, RotationOfOlderSnapshotsAtAnyTimeDoesNotChangeADigest) {
  int rotation_count = 0;
  for (Duration delay{};; delay += 200us) {
    for (const char* name : {"first", "weekly", "daily", "base", "new"})
      ASSERT_OK(WriteAndCreateSnapshot(name));
    command_.StartExport("disk", "first", "weekly");
    ASSERT_OK(command_.WaitForResult());

    command_.StartExport("disk", "base", "new");
    simulation_.RunFor(delay);
    command_.GetProcess().Pause();
    // The deletion fails once the export has attached that snapshot.
    const bool is_rotated =
        RunSnapshotCommand("delete_snapshot", "weekly").ok() &&
        cluster_.CallAdmin("rename_disk", "name: 'disk@daily' new_name: 'weekly'").ok();
    command_.GetProcess().Resume();
    ASSERT_OK(command_.WaitForResult());

    // A second derivation, from the digest of "first" alone.
    const pb::DiskInfo disk = FetchDisk();
    const std::string digest = disk.snapshots().rbegin()->digest();
    for (const pb::SnapshotInfo& snapshot : disk.snapshots()) {
      if (snapshot.name() == "first") continue;
      ASSERT_OK(RunSnapshotCommand("delete_snapshot", snapshot.name()));
    }
    ASSERT_OK(RunSnapshotCommand("create_snapshot", "new"));
    command_.StartExport("disk", "first", "new");
    ASSERT_OK(command_.WaitForResult());
    ASSERT_EQ(FetchDisk().snapshots(1).digest(), digest) << delay.count();
    for (const char* name : {"first", "new"})
      ASSERT_OK(RunSnapshotCommand("delete_snapshot", name));
    if (!is_rotated) break;
    ++rotation_count;
  }
  EXPECT_GT(rotation_count, 5);
}

}  // namespace
}  // namespace petal
