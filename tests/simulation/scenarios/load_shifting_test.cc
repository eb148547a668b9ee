#include <map>
#include <set>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The left server's drive takes 100 ms for each operation, and the right one's 100 us.
class DeclinedReadTest : public MirrorScenario {
 protected:
  DeclinedReadTest() : MirrorScenario({.storage_count = 2}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    DriveOptions& drive = left_->GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = 100ms;
    // The left server must measure one read, and its share may be slightly below a half.
    for (int i = 0; i < 3; ++i) ASSERT_OK(RunRequest(kReadFirstBlock));
    simulation_.RunFor(2s);
  }

  void SubmitReads(uint64_t read_count) {
    for (uint64_t block = 0; block < read_count; ++block) {
      ASSERT_TRUE(GetGateway(0).SubmitRequest(
          "disk", {RequestKind::kRead, block * kBlockSize},
          [](const Status& status) { EXPECT_EQ(status, absl::OkStatus()); }));
    }
  }

  size_t CountPendingReads() { return GetGateway(0).ListPendingRequests().size(); }
};

TEST_F(DeclinedReadTest, ReadsBeyondALongQueueGoToTheOtherReplica) {
  SubmitReads(200);
  simulation_.RunFor(3ms);
  EXPECT_LE(CountPendingReads(), 17);
}

TEST_F(DeclinedReadTest, ReadReturnsToTheFirstReplicaIfTheOtherIsSilent) {
  // Without a leader, the silent replica is not bypassed.
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  right_->Pause();
  SubmitReads(200);
  simulation_.RunFor(300ms);
  EXPECT_TRUE(HasReached("storage.decline_read"));
  EXPECT_EQ(CountPendingReads(), 0);
}

// All disks are on one ring of 16 servers.
class OneRingTest : public Scenario {
 protected:
  OneRingTest() : Scenario({.storage_count = 16}, /*slot_count=*/16) {}
};

TEST_F(OneRingTest, SparesAreSpreadEvenlyAndAvoidTheNeighbors) {
  std::vector<std::string> names = {"disk"};
  while (names.size() < 26) {
    const std::string& name = names.emplace_back(fmt::format("disk-{}", names.size()));
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: '{}' size_bytes: {} ring_of: 'disk'", name, kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: '" + name + "' gateway: 'gateway-0'"));
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), name, {RequestKind::kWrite}));
  }
  GetStorage(1).Kill();
  simulation_.RunFor(1s);

  std::map<std::string, int> spare_counts;
  std::set<std::string> neighbors;
  for (const std::string& name : names) {
    const auto response = cluster_.CallAdmin("show_disk", "name: '" + name + "'");
    for (const pb::SegmentInfo& segment : response.value().disks(0).segments()) {
      if (segment.replicas_size() == 2) continue;
      neighbors.insert(segment.replicas(segment.replicas(0).state() == "current" ? 0 : 1).server());
      ++spare_counts[segment.replicas(2).server()];
    }
  }
  // The other 13 servers have a mean of 4.
  for (const auto& [server, count] : spare_counts) {
    EXPECT_LE(count, neighbors.contains(server) ? 0 : 5) << server;
  }
  EXPECT_EQ(neighbors.size(), 2);
}

}  // namespace
}  // namespace petal
