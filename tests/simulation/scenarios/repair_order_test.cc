#include "protocol/geometry.h"
#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

// Each of the disk's segments has one stripe. A spare that becomes the new home needs no admission,
// so there must be enough servers and segments for the others to queue.
class RepairOrderTest : public Scenario {
 protected:
  static constexpr int kSlotCount = 64;
  static constexpr uint64_t kWideDiskSize = kSlotCount * kStripeSize;

  RepairOrderTest()
      : Scenario({.storage_count = 6, .cluster = {.timing = {.expulsion_timeout = 3s}}},
                 kSlotCount) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    ASSERT_OK(cluster_.CallAdmin("resize_disk",
                                 fmt::format("name: 'disk' size_bytes: {}", kWideDiskSize)));
    simulation_.RunFor(1s);
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, 0, kWideDiskSize}));
    SetDriveLatency(2ms);
  }

  void SetDriveLatency(Duration latency) {
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      DriveOptions& drive = node.GetDrives().front()->GetOptions();
      drive.min_latency = drive.max_latency = latency;
    }
  }

  // Returns the most segments that one server copies while they also have a spare.
  int CountParallelCopies() {
    std::map<std::string, int> counts;
    int max_count = 0;
    const auto response = cluster_.CallAdmin("show_disk", "name: 'disk'");
    for (const pb::SegmentInfo& segment : response->disks(0).segments()) {
      if (std::ranges::count(segment.replicas(), "spare", &pb::ReplicaInfo::state) == 0) continue;
      for (const pb::ReplicaInfo& replica : segment.replicas()) {
        if (replica.state() == "syncing")
          max_count = std::max(max_count, ++counts[replica.server()]);
      }
    }
    return max_count;
  }

  // Kills a server and returns the highest CountParallelCopies until its data is re-mirrored.
  int RunRemirroring() {
    GetStorage(0).Kill();
    EXPECT_EQ(cluster_.WaitForMark("metadata.move_slots"), absl::OkStatus());
    int max_count = 0;
    for (int step = 0; step < 500; ++step) {
      max_count = std::max(max_count, CountParallelCopies());
      if (cluster_.CallAdmin("get_status")->status().degraded_segment_count() == 0)
        return max_count;
      simulation_.RunFor(50ms);
    }
    ADD_FAILURE() << "re-mirroring has not finished";
    return max_count;
  }
};

TEST_F(RepairOrderTest, LoadedStoreCopiesTwoSegmentsWithASpareAtATime) {
  SetDriveLatency(8ms);
  ClosedLoop load(simulation_, cluster_, "disk", 16, kBlockSize, kWideDiskSize);
  simulation_.RunFor(1s);
  EXPECT_EQ(RunRemirroring(), 2);
  EXPECT_TRUE(HasReached("metadata.copy_waits"));
  ASSERT_OK(load.Stop());
}

TEST_F(RepairOrderTest, LoadedStoreWithHeadroomCopiesUpToThreeSegments) {
  ClosedLoop load(simulation_, cluster_, "disk", 16, kBlockSize, kWideDiskSize);
  simulation_.RunFor(1s);
  EXPECT_LE(RunRemirroring(), 3);
  EXPECT_TRUE(HasReached("metadata.copy_waits"));
  ASSERT_OK(load.Stop());
}

TEST_F(RepairOrderTest, IdleStoreCopiesSegmentsInParallel) {
  RunRemirroring();
  EXPECT_FALSE(HasReached("metadata.copy_waits"));
}

}  // namespace
}  // namespace petal
