// The tests of a slow device load its peers' devices evenly.

#include <valarray>

#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class ReferenceDeviceTest : public MirrorScenario {
 protected:
  static constexpr size_t kDriveCount = 3;

  ReferenceDeviceTest()
      : MirrorScenario({.min_drive_count = kDriveCount, .max_drive_count = kDriveCount}) {}

  // Returns the sums over the servers other than left_, by drive index.
  std::valarray<uint64_t> CountPeerReads() {
    std::valarray<uint64_t> counts(kDriveCount);
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      for (size_t index = 0; index < kDriveCount && &node != left_; ++index)
        counts[index] += node.GetDrives()[index]->GetCounters().read_count;
    }
    return counts;
  }
};

TEST_F(ReferenceDeviceTest, EveryDeviceOfAPeerServesAsTheReference) {
  ClosedLoop load(simulation_, cluster_, "disk", 4, kBlockSize, kDiskSize);
  simulation_.RunFor(200ms);
  for (SimulatedDrive* drive : left_->GetDrives()) drive->GetOptions().added_write_latency = 100ms;
  ASSERT_OK(WaitForState(*left_, "offline"));
  ASSERT_OK(load.Stop());
  const std::valarray<uint64_t> old_counts = CountPeerReads();
  simulation_.RunFor(30s);
  const std::valarray<uint64_t> counts = CountPeerReads() - old_counts;
  EXPECT_LT(counts.max(), 2 * counts.min());
}

}  // namespace
}  // namespace petal
