// Each attempt to restore a lost block closes the repair window for less urgent copies.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class LostBlockPacingTest : public MirrorScenario {
 protected:
  LostBlockPacingTest() : MirrorScenario({.storage_count = 2}) {}

  void LoseFirstBlock() {
    simulation_.RunFor(3s);
    for (const StorageNode* node : {left_, right_}) CorruptFirstBlock(*node);
    ASSERT_OK(cluster_.CallAdmin("scrub_disk", "name: 'disk'"));
    simulation_.RunFor(2min);
    ASSERT_EQ(GetHealth(), "degraded");
  }

  Status OverwriteFor(Duration duration) {
    const Duration end = simulation_.GetElapsedTime() + duration;
    for (; simulation_.GetElapsedTime() < end; simulation_.RunFor(20ms))
      PETAL_RETURN_IF_ERROR(RunRequest(kWriteFirstBlock));
    return absl::OkStatus();
  }

  std::string GetHealth() {
    return cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).health();
  }
};

TEST_F(LostBlockPacingTest, OverwritesAboveALostSnapshotBlockKeepTheBackoff) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  ASSERT_NO_FATAL_FAILURE(LoseFirstBlock());
  ASSERT_OK(OverwriteFor(10s));
  GetCoverageCounts().clear();
  ASSERT_OK(OverwriteFor(10s));
  EXPECT_LE(GetCoverageCounts()["repair.damage_pass"], 4);
}

TEST_F(LostBlockPacingTest, FirstOverwriteEndsTheDamageAtOnce) {
  ASSERT_NO_FATAL_FAILURE(LoseFirstBlock());
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  simulation_.RunFor(2s);
  EXPECT_EQ(GetHealth(), "ok");
}

}  // namespace
}  // namespace petal
