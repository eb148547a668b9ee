#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class BackpressureTest : public MirrorScenario {
 protected:
  BackpressureTest()
      : MirrorScenario({.storage_count = 2, .block_store = {.max_pending_bytes = 8 * kKiB}}) {}
};

// A write waits while its store is busy, and later ones arrive after the commit.
TEST_F(BackpressureTest, ReplicaDoesNotSkipAWriteThatWaited) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/32, kBlockSize, kDiskSize);
  simulation_.RunFor(300ms);
  ASSERT_OK(load.Stop());
  ASSERT_OK(ReadEachCopy());
}

}  // namespace
}  // namespace petal
