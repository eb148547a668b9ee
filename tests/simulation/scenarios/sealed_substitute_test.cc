// A seal clears `is_new_replica` of a substitute that is still copying.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class SealedSubstituteTest : public MirrorScenario {
 protected:
  SealedSubstituteTest()
      : MirrorScenario({.storage_count = 6,
                        .cluster = {.default_copy_count = 3},
                        .storage = {.repair_batch_records = 1}},
                       /*slot_count=*/4) {}

  // The new owner seals every segment.
  Status RestartGateway() {
    GetGateway(0).Kill();
    GetGateway(0).Start();
    if (!simulation_.RunUntil([&] { return !GetGateway(0).ListDisks().empty(); }, 30s))
      return absl::DeadlineExceededError("gateway-0 has no disk 30 s after its restart");
    return RunRequest(kWriteFirstBlock);
  }
};

TEST_F(SealedSubstituteTest, HomesMergeARestartedSubstitute) {
  StorageNode& survivor = *FindStorage(DescribeSegment().replicas(2).server());
  for (const StorageNode& node : cluster_.GetStorageNodes())
    network_.SetLinkLatency(node.GetName(), survivor.GetName(), 100ms);
  for (StorageNode* node : {left_, right_}) ASSERT_OK(TakeOffline(*node));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  StorageNode& substitute = *FindReplica("syncing");
  ASSERT_OK(RestartGateway());
  ASSERT_EQ(GetState(substitute), "syncing");
  ASSERT_OK(TakeOffline(substitute));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  substitute.Start();
  simulation_.RunFor(2s);
  ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kBlockSize}));
  ASSERT_EQ(CountReplicas("current"), 1);
  survivor.Kill();
  for (StorageNode* node : {left_, right_}) node->Start();
  ASSERT_OK(ReadDisk());
  survivor.Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(SealedSubstituteTest, ShortOutageDuringAMaintenanceCopiesNoWholeSegment) {
  ASSERT_OK(cluster_.CallAdmin("set_maintenance",
                               fmt::format("name: '{}' duration_ms: 3600000", left_->GetName())));
  left_->Kill();
  right_->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_TRUE(HasReached("metadata.substitute"));
  const std::string substitute = FindReplica("syncing")->GetName();
  const auto set_copy_latency = [&](Duration latency) {
    for (const StorageNode& node : cluster_.GetStorageNodes())
      network_.SetLinkLatency(node.GetName(), substitute, latency);
  };
  set_copy_latency(100ms);
  ASSERT_OK(RestartGateway());
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  // The substitute has not finished its copy, so the leader drops it.
  ASSERT_EQ(CountReplicas("current"), 2);
  set_copy_latency(50us);
  simulation_.RunFor(17s);
  const uint64_t repair_bytes = cluster_.CallAdmin("get_status")->status().repair_bytes_total();
  constexpr uint64_t kSegmentSize = kDiskSize / 4;
  EXPECT_LT(repair_bytes, kSegmentSize);
}

}  // namespace
}  // namespace petal
