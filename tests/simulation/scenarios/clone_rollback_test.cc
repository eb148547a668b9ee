// A clone's rollback after `disk recover` has given its parent data in a hole.

#include "simulation/cluster/backup_command.h"
#include "simulation/scenarios/clone_scenario.h"

namespace petal {
namespace {

// The parent's second block was trimmed while right_ was away.
class CloneRollbackTest : public CloneTest {
 protected:
  Status PrepareImage() override {
    PETAL_RETURN_IF_ERROR(TakeOffline(*right_));
    return RunRequest({RequestKind::kWriteZeroes, kBlockSize});
  }

  // The History does not know the parent's content after the recovery.
  bool IsSecondBlockZero() {
    EXPECT_EQ(Attach("clone"), absl::OkStatus());
    std::vector<uint8_t> block(kBlockSize);
    Status status = absl::DeadlineExceededError("no answer");
    GetGateway(1).ListDisks().front()->Read(kBlockSize, block,
                                            [&](const Status& result) { status = result; });
    PETAL_CHECK(simulation_.RunUntil([&] { return status.ok(); }, 30s));
    EXPECT_EQ(Detach("clone"), absl::OkStatus());
    return block == std::vector<uint8_t>(kBlockSize);
  }
};

TEST_F(CloneRollbackTest, RollbackHidesTheParentDataThatATombstoneShows) {
  // The whiteouts of the first trim span the hole. The second trim leaves a tombstone.
  ASSERT_OK(Send({RequestKind::kWriteZeroes, 0, 3 * kBlockSize}));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'clone' snapshot: 'empty'"));
  ASSERT_OK(Send({RequestKind::kWrite, kBlockSize}));
  ASSERT_OK(Send({RequestKind::kWriteZeroes, kBlockSize}));
  ASSERT_OK(Detach("clone"));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  FindReplica("spare")->Kill();
  left_->Kill();
  right_->Start();
  simulation_.RunFor(20s);
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' includes_clones: true"));
  ASSERT_FALSE(IsSecondBlockZero());

  BackupCommand command(simulation_, cluster_);
  command.StartRollback("clone", "empty");
  ASSERT_OK(command.WaitForResult());
  EXPECT_TRUE(IsSecondBlockZero());
}

}  // namespace
}  // namespace petal
