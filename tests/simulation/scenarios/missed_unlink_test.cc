// A gateway misses the end of a flatten, and then has no metadata servers.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// "grandchild" is a clone of "child@image", and "child" of "disk@image", which has holes. Gateway-1
// reads the first two, and gateway-0 flattens "child".
class MissedUnlinkTest : public MirrorScenario {
 protected:
  explicit MissedUnlinkTest(FeatureLevel feature_level = kMaxFeatureLevel)
      : MirrorScenario({.storage_count = 8, .cluster = {.max_feature_level = feature_level}},
                       /*slot_count=*/4) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kStripeSize + kBlockSize, 2 * kStripeSize}));
    ASSERT_OK(CreateClone("disk", "child"));
    ASSERT_OK(CreateClone("child", "grandchild"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'child' gateway: 'gateway-0'"));
    for (const char* name : {"grandchild", "child@image"}) {
      ASSERT_OK(
          cluster_.CallAdmin("attach_disk", fmt::format("name: '{}' gateway: 'gateway-1'", name)));
      ASSERT_OK(ReadDisk(1, name));
    }
  }

  Status CreateClone(const std::string& parent, const std::string& name) {
    PETAL_RETURN_IF_ERROR(GetStatus(cluster_.CallAdmin(
        "create_snapshot", fmt::format("disk: '{}' snapshot: 'image'", parent))));
    return GetStatus(cluster_.CallAdmin(
        "create_disk", fmt::format("name: '{}' parent: '{}@image'", name, parent)));
  }

  pb::DiskInfo DescribeChild() {
    return cluster_.CallAdmin("show_disk", "name: 'child'").value().disks(0);
  }

  void FlattenChildAndKillMetadataServers() {
    ASSERT_OK(cluster_.CallAdmin("flatten_disk", "name: 'child'"));
    simulation_.RunFor(5s);
    ASSERT_EQ(DescribeChild().parent(), "");
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
    network_.Heal();
  }

  Status SendToGrandchild(const DiskRequest& request) {
    return cluster_.RunRequest(GetGateway(1), "grandchild", request);
  }
};

class MissedUnlinkRequestTest : public MissedUnlinkTest,
                                public ::testing::WithParamInterface<DiskRequest> {};

TEST_P(MissedUnlinkRequestTest, GrandchildServesWithoutALeader) {
  network_.Isolate("gateway-1");
  ASSERT_NO_FATAL_FAILURE(FlattenChildAndKillMetadataServers());
  ASSERT_OK(SendToGrandchild(GetParam()));
  const Duration start_time = simulation_.GetElapsedTime();
  ASSERT_OK(ReadDisk(1, "grandchild"));
  ASSERT_OK(ReadDisk(1, "child@image"));
  EXPECT_LT(simulation_.GetElapsedTime() - start_time, 5s);
}

INSTANTIATE_TEST_SUITE_P(
    Requests, MissedUnlinkRequestTest,
    ::testing::Values(DiskRequest{RequestKind::kRead, 0, 4 * kStripeSize},
                      DiskRequest{RequestKind::kGetExtents, 0, 4 * kStripeSize},
                      DiskRequest{RequestKind::kWrite, 100, 512},
                      DiskRequest{RequestKind::kWriteZeroes, kBlockSize, 2 * kStripeSize}));

class MissedUnlinkInUpgradeTest : public MissedUnlinkTest {
 protected:
  MissedUnlinkInUpgradeTest() : MissedUnlinkTest(kFeatureLevelV06) {}
};

TEST_F(MissedUnlinkInUpgradeTest, KnownBugReadWaitsForALeaderBeforeLevel4) {
  network_.Isolate("gateway-1");
  ASSERT_NO_FATAL_FAILURE(FlattenChildAndKillMetadataServers());
  const Status status = ReadDisk(1, "grandchild");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

TEST_F(MissedUnlinkTest, ReplicaThatMissedTheFillsHidesNoData) {
  const pb::DiskInfo child = DescribeChild();
  const std::string stale_server = child.segments(0).replicas(0).server();
  const std::string filled_server = child.segments(0).replicas(1).server();
  for (const std::string& host : {std::string("gateway-1"), stale_server}) network_.Isolate(host);
  network_.UnblockLink("gateway-1", stale_server);
  network_.UnblockLink(stale_server, "gateway-1");
  simulation_.RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(FlattenChildAndKillMetadataServers());

  // Only the stale replica answers for segment 0, while other segments report the unlink.
  FindStorage(filled_server)->Pause();
  std::optional<Status> result;
  const auto read_all_segments = [&] {
    return GetGateway(1).SubmitRequest("child@image", {RequestKind::kRead, 0, kDiskSize},
                                       [&](const Status& status) { result = status; });
  };
  ASSERT_TRUE(read_all_segments());
  simulation_.RunFor(10s);
  ASSERT_TRUE(HasReached("client.slow_parent_read_restarted"));
  ASSERT_TRUE(GetGateway(1).SubmitRequest("child@image", kReadFirstBlock,
                                          [&](const Status& status) { result = status; }));
  simulation_.RunFor(10s);
  EXPECT_EQ(result, std::nullopt);

  FindStorage(filled_server)->GetProcess().Resume();
  simulation_.RunFor(20s);
  EXPECT_EQ(result, absl::OkStatus());
  ASSERT_OK(ReadDisk(1, "child@image"));
  ASSERT_OK(cluster_.CheckSafety());
}

TEST_F(MissedUnlinkTest, ReadThatALinkedParentDelaysIsNotRestarted) {
  const pb::DiskInfo parent = cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0);
  std::vector<StorageNode*> nodes;
  for (const pb::ReplicaInfo& replica : parent.segments(0).replicas())
    nodes.emplace_back(FindStorage(replica.server()))->Pause();
  std::optional<Status> result;
  ASSERT_TRUE(GetGateway(1).SubmitRequest("child@image", kReadFirstBlock,
                                          [&](const Status& status) { result = status; }));
  simulation_.RunFor(7s);
  EXPECT_EQ(result, std::nullopt);
  for (StorageNode* node : nodes) node->GetProcess().Resume();
  ASSERT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, 30s));
  EXPECT_EQ(result, absl::OkStatus());
  EXPECT_FALSE(HasReached("client.slow_parent_read_restarted"));
}

}  // namespace
}  // namespace petal
