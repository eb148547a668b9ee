// An administration request ends, and its work is done when it succeeds.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class AdminCompletionTest : public MirrorScenario {
 protected:
  AdminCompletionTest() : MirrorScenario({.metadata_count = 1, .storage_count = 2}) {}
};

TEST_F(AdminCompletionTest, ScrubSkipsAHungDevice) {
  right_->GetDrives().front()->SetHung(true);
  ASSERT_OK(WriteDisk());
  const pb::ScrubResult result = cluster_.CallAdmin("scrub_disk", "name: 'disk'").value().scrub();
  EXPECT_EQ(result.skipped_replica_count(), 2);
}

TEST_F(AdminCompletionTest, GatewaysKnowTheReplacementOfTheOnlyMetadataServer) {
  MetadataNode& old_node = cluster_.GetMetadataNodes().front();
  MetadataNode& new_node = cluster_.AddMetadataNode();
  network_.SetLinkLatency(old_node.GetName(), "gateway-0", 300ms);
  ASSERT_OK(cluster_.ReplaceMetadataNode(old_node, new_node));
  network_.ResetConnections(old_node.GetName());
  old_node.Kill();
  ASSERT_OK(CreateSnapshot("after"));
}

TEST_F(AdminCompletionTest, IsolatedGatewaysFindTheReplacementOfTheOnlyMetadataServer) {
  MetadataNode& old_node = cluster_.GetMetadataNodes().front();
  MetadataNode& new_node = cluster_.AddMetadataNode();
  cluster_.SplitNetwork({&GetGateway(0), &GetGateway(1)});
  ASSERT_OK(cluster_.ReplaceMetadataNode(old_node, new_node));
  network_.ResetConnections(old_node.GetName());
  old_node.Kill();
  simulation_.RunFor(2min);
  network_.Heal();
  ASSERT_OK(CreateSnapshot("after"));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(AdminCompletionTest, RepairIsRelayedByTheReplacementOfAMetadataServer) {
  MetadataNode& old_node = cluster_.GetMetadataNodes().front();
  ASSERT_OK(cluster_.ReplaceMetadataNode(old_node, cluster_.AddMetadataNode()));
  old_node.Kill();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  network_.Isolate(right_->GetName());
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  for (GatewayNode& node : cluster_.GetGatewayNodes()) node.Kill();
  network_.Heal();
  network_.Partition({left_->GetName()}, {right_->GetName()});
  ASSERT_OK(WaitForState(*right_, "current"));
}

class QueuedCreationTest : public Scenario {
 protected:
  // More than the number of idempotency keys that the global state remembers.
  static constexpr uint64_t kQueueLength = 4200;

  QueuedCreationTest()
      : Scenario({.metadata_count = 1, .storage_count = 4, .drive_size = 2 * kGiB}) {}

  Task<> CreateDisk(std::string name, uint64_t idempotency_key) {
    pb::AdminRequest request = MakeAdminRequest(
        "create_disk", fmt::format("name: '{}' slot_count: 2 size_bytes: {}", name, kDiskSize));
    request.set_idempotency_key(idempotency_key);
    const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
    status_.Update(result.status());
    ++completed_count_;
  }

  Status status_;
  uint64_t completed_count_ = 0;
  TaskScope requests_;
};

TEST_F(QueuedCreationTest, RepetitionsSucceedBehindALongQueue) {
  requests_.Spawn(CreateDisk("applied", 1));
  ASSERT_TRUE(simulation_.RunUntil([&] { return completed_count_ == 1; }, 1s));
  // The leader receives all requests together, in about this order.
  network_.GetOptions().max_jitter = 0us;
  requests_.Spawn(CreateDisk("queued", 2));
  for (uint64_t index = 0; index < kQueueLength; ++index)
    requests_.Spawn(CreateDisk(fmt::format("other-{}", index), 3 + index));
  requests_.Spawn(CreateDisk("applied", 1));
  requests_.Spawn(CreateDisk("queued", 2));
  ASSERT_TRUE(simulation_.RunUntil([&] { return completed_count_ == kQueueLength + 4; }, 1min));
  ASSERT_OK(status_);
}

using LeaderPathTest = Scenario;

TEST_F(LeaderPathTest, LeaderBehindAnMtuMismatchIsReplaced) {
  const MetadataNode* leader = cluster_.FindLeader();
  // Each of its connections stalls at the first long frame.
  network_.GetOptions().filter_output = [name = leader->GetName()](const std::string& host,
                                                                   std::string& bytes) {
    const bool is_stalled = host == name && bytes.size() > 1500;
    return is_stalled ? std::string() : std::exchange(bytes, {});
  };
  simulation_.RunFor(10s);
  for (int count = 0; count < 30; ++count) {
    ASSERT_OK(cluster_.CallAdmin("get_status", "", 1s));
    ASSERT_NE(cluster_.FindLeader(), leader);
    simulation_.RunFor(1s);
  }
}

using ResizeCompletionTest = Scenario;

TEST_F(ResizeCompletionTest, ResizeWaitsForAGatewayThatHasJustLostItsConnection) {
  GetGateway(0).Pause();
  network_.ResetConnections("gateway-0");
  simulation_.RunFor(100ms);
  const std::string fields = fmt::format("name: 'disk' size_bytes: {}", 2 * kDiskSize);
  EXPECT_EQ(cluster_.CallAdmin("resize_disk", fields, 2s).status().code(),
            StatusCode::kDeadlineExceeded);
  // A gateway that stays away gets the size when it registers.
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fields));
}

}  // namespace
}  // namespace petal
