// A read reveals no write above a cut while a write below it is unacknowledged.

#include "protocol/geometry.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class ReadDuringCutTest : public Scenario {
 protected:
  // Segments 0 and 2 have no common server.
  static constexpr DiskRequest kWriteThreeSegments{RequestKind::kWrite, 0,
                                                   2 * kStripeSize + kBlockSize};

  // Leaves the cut of "disk@cut" incomplete behind `earlier_write`, because the servers of segment
  // 2 are paused. The leader is paused too, and so cannot abort the snapshot.
  void BeginIncompleteCut(const DiskRequest& earlier_write) {
    const pb::SegmentInfo segment =
        cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).segments(2);
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (std::ranges::count(segment.replicas(), node.GetName(), &pb::ReplicaInfo::server) != 0)
        node.Pause();
    }
    SubmitRequest(earlier_write);
    tasks_.Spawn(RequestSnapshot());
    simulation_.RunFor(20ms);
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  }

  void SubmitRequest(const DiskRequest& request) {
    ++pending_count_;
    GetGateway(0).SubmitRequest("disk", request, [this](const Status& status) {
      EXPECT_EQ(status, absl::OkStatus());
      --pending_count_;
    });
  }

  void ResumeStorageServers() {
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
    ASSERT_TRUE(simulation_.RunUntil([&] { return pending_count_ == 0; }, 10s));
  }

  // The History compares the snapshot with the results of the requests.
  void ReadSnapshot() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    simulation_.RunUntil([&] { return snapshot_status_.has_value(); }, 30s);
    ASSERT_EQ(snapshot_status_, absl::OkStatus());
    ASSERT_FALSE(HasReached("metadata.abort_snapshot"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@cut' gateway: 'gateway-0'"));
    ASSERT_OK(ReadDisk(0, "disk@cut"));
  }

 private:
  Task<> RequestSnapshot() {
    const pb::AdminRequest request =
        MakeAdminRequest("create_snapshot", "disk: 'disk' snapshot: 'cut'");
    const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
    snapshot_status_ = result.status();
  }

  int pending_count_ = 0;
  std::optional<Status> snapshot_status_;
  TaskScope tasks_;
};

TEST_F(ReadDuringCutTest, ReadDoesNotOvertakeAWriteAboveTheCut) {
  BeginIncompleteCut({RequestKind::kWrite, 2 * kStripeSize + 8 * kBlockSize});
  SubmitRequest(kWriteThreeSegments);
  SubmitRequest({RequestKind::kRead});
  simulation_.RunFor(2s);
  ASSERT_NO_FATAL_FAILURE(ResumeStorageServers());
  ASSERT_NO_FATAL_FAILURE(ReadSnapshot());
}

TEST_F(ReadDuringCutTest, ReadOvertakesAWriteBelowTheCut) {
  BeginIncompleteCut(kWriteThreeSegments);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kRead}, 2s));
  EXPECT_TRUE(HasReached("client.overtake"));
  ASSERT_NO_FATAL_FAILURE(ResumeStorageServers());
  ASSERT_NO_FATAL_FAILURE(ReadSnapshot());
}

}  // namespace
}  // namespace petal
