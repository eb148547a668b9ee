// `disk recover` keeps the newest version of each block that a reachable replica has.

#include <gmock/gmock.h>

#include "simulation/cluster/stored_writes.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr SegmentId kSegment{1, 0};

// The parameter is the length of the change logs.
class RecoveryContentTest : public MirrorScenario, public ::testing::WithParamInterface<size_t> {
 protected:
  static constexpr BlockRange kBlocks{0, kDiskSize / kBlockSize / 2};
  // For each layer and block of kSegment, its write.
  using Content = std::vector<std::vector<RequestId>>;

  RecoveryContentTest()
      : MirrorScenario({.storage_count = 4,
                        .storage = {.max_change_count = GetParam(), .repair_batch_records = 1}}) {}

  // `blocks` are within the first stripe.
  void WriteBlocks(BlockRange blocks) {
    for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
      ASSERT_OK(RunRequest({RequestKind::kWrite, block * kBlockSize}));
    }
  }

  void AddSnapshot() {
    ASSERT_OK(cluster_.CallAdmin("create_snapshot",
                                 fmt::format("disk: 'disk' snapshot: 'layer{}'", head_++)));
  }

  void WaitForTrimmedChangeLogs() { simulation_.RunFor(6s); }

  void KillSurvivorDuringCopy(const std::string& mark, StorageNode& target, Duration delay) {
    network_.SetLinkLatency(left_->GetName(), target.GetName(), 10ms);
    ASSERT_OK(cluster_.WaitForMark(mark, 15min));
    simulation_.RunFor(delay);
    left_->Kill();
    ASSERT_FALSE(GetProgress(target).IsComplete());
  }

  // Later writes have higher identifiers.
  Content ReadNewestWrites() {
    Content content(head_ + 1, std::vector<RequestId>(kBlocks.GetCount()));
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      for (Layer layer = 0; layer <= head_ && node.IsRunning(); ++layer) {
        const auto writes =
            ReadStoredWrites(simulation_, *node.GetStores().front(), kSegment, layer, kBlocks);
        std::ranges::transform(
            writes.value(), content[layer], content[layer].begin(),
            [](RequestId left, RequestId right) { return std::max(left, right); });
      }
    }
    return content;
  }

  // First gives the cluster time to do without the operator.
  void DetachDisk() {
    simulation_.RunFor(6s);
    EXPECT_TRUE(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'").ok());
  }

  Status RecoverDisk(const std::vector<const StorageNode*>& given_up_nodes) {
    std::string fields = "name: 'disk'";
    for (const StorageNode* node : given_up_nodes) {
      fields += fmt::format(" given_up_servers: '{}'", node->GetName());
    }
    return cluster_.CallAdmin("recover_disk", fields).status();
  }

  void RecoverAndExpect(const Content& expected,
                        const std::vector<const StorageNode*>& given_up_nodes = {}) {
    ASSERT_OK(RecoverDisk(given_up_nodes));
    EXPECT_TRUE(HasReached("metadata.accept_data_loss"));
    simulation_.RunFor(1s);
    const BlockStore& store = *FindReplica("current")->GetStores().front();
    for (Layer layer = 0; layer <= head_; ++layer) {
      const auto writes = ReadStoredWrites(simulation_, store, kSegment, layer, kBlocks);
      ASSERT_OK(writes);
      EXPECT_EQ(*writes, expected[layer]) << "layer " << layer;
    }
  }

  // right_ and two former spares return, but a third spare and left_ do not.
  void LoseOneOfThreeSpares() {
    cluster_.AddStorageNode();
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(TakeOffline(*right_));
    std::vector<StorageNode*> spares;
    for (const uint64_t first_block : {0, 20, 5}) {
      if (!spares.empty()) {
        ASSERT_OK(TakeOffline(*spares.back()));
      }
      WriteBlocks({first_block, first_block + 10});
      AddSnapshot();
      WriteBlocks({first_block + 2, first_block + 7});
      ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, (40 + spares.size()) * kBlockSize}));
      WaitForTrimmedChangeLogs();
      spares.push_back(FindReplica("spare"));
    }
    left_->Kill();
    right_->Start();
    spares.front()->Start();
  }

  void PrepareSlowRemirroring() {
    ASSERT_NO_FATAL_FAILURE(LoseOneOfThreeSpares());
    left_->Wipe();
    left_->Start();
    network_.SetLinkLatency(right_->GetName(), left_->GetName(), 50ms);
    DetachDisk();
  }

  // The spare does not cover right_, and has copied a part of the older data.
  void LoseSurvivorWhileSpareCopies() {
    EXPECT_TRUE(TakeOffline(*right_).ok());
    WriteBlocks({0, 30});
    EXPECT_TRUE(TakeOffline(*FindReplica("spare")).ok());
    AddSnapshot();
    WriteBlocks({25, 50});
    StorageNode& spare = *FindReplica("spare");
    KillSurvivorDuringCopy(GetCopyMark(), spare, 150ms);
    right_->Start();
  }

  // The only spare misses writes between two runs, and then starts a full copy.
  void LoseSurvivorAfterTwoRuns() {
    for (int count = 0; count < 3; ++count) {
      WriteBlocks({0, 2});
      WaitForTrimmedChangeLogs();
    }
    ASSERT_OK(TakeOffline(*right_));
    StorageNode& spare = *FindReplica("spare");
    StorageNode& unused = FindUnusedServer();
    unused.Kill();
    WriteBlocks({20, 30});
    ASSERT_OK(TakeOffline(spare));
    WriteBlocks({30, 35});
    spare.Start();
    ASSERT_OK(WaitForState(spare, "spare"));
    WriteBlocks({35, 45});
    KillSurvivorDuringCopy("repair.full_copy", spare, 100ms);
    right_->Start();
    unused.Start();
    DetachDisk();
  }

  StorageNode& FindUnusedServer() {
    return *std::ranges::find_if(cluster_.GetStorageNodes(),
                                 [&](const StorageNode& node) { return GetState(node).empty(); });
  }

  static std::string GetCopyMark() { return GetParam() == 4 ? "repair.full_copy" : "repair.delta"; }

  Layer head_ = 1;
};

TEST_P(RecoveryContentTest, RepeatedTrimReachesASpareThatMissedTheFirst) {
  ASSERT_OK(TakeOffline(*right_));
  StorageNode& spare = *FindReplica("spare");
  FindUnusedServer().Kill();
  WriteBlocks({0, 2});
  ASSERT_OK(TakeOffline(spare));
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
  spare.Start();
  ASSERT_OK(WaitForState(spare, "spare"));
  WriteBlocks({5, 6});
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
  left_->Kill();
  DetachDisk();
  Content expected = ReadNewestWrites();
  expected[head_][0] = 0;
  RecoverAndExpect(expected);
}

TEST_P(RecoveryContentTest, KeepsWhatANewHomeHasCopiedBesideASpare) {
  ASSERT_OK(TakeOffline(*right_));
  WriteBlocks({5, 60});
  AddSnapshot();
  WriteBlocks({0, 10});
  network_.SetLinkLatency(left_->GetName(), FindUnusedServer().GetName(), 10ms);
  right_->Wipe();
  right_->Start();
  network_.SetLinkLatency(left_->GetName(), right_->GetName(), 10ms);
  ASSERT_OK(cluster_.WaitForMark("storage.skip_writes"));
  simulation_.RunFor(300ms);
  left_->Kill();
  DetachDisk();
  const Content expected = ReadNewestWrites();
  ASSERT_EQ(expected[1].front(), 1);
  ASSERT_EQ(expected[1].back(), 0);
  RecoverAndExpect(expected);
}

TEST_P(RecoveryContentTest, CombinesAStaleReplicaAndAPartialCopy) {
  LoseSurvivorWhileSpareCopies();
  DetachDisk();
  const Content expected = ReadNewestWrites();
  ASSERT_GT(expected[1][0], 1);
  ASSERT_EQ(expected[1][29], 1);
  RecoverAndExpect(expected);
}

TEST_P(RecoveryContentTest, CombinesAStaleReplicaAndFormerSpares) {
  ASSERT_NO_FATAL_FAILURE(LoseOneOfThreeSpares());
  DetachDisk();
  Content expected = ReadNewestWrites();
  for (Layer layer = 2; layer <= head_; ++layer) expected[layer][40] = 0;
  expected[head_][42] = 0;
  RecoverAndExpect(expected);
}

TEST_P(RecoveryContentTest, KeepsASalvagedSpareUntilTwoReplicasAreCurrent) {
  ASSERT_NO_FATAL_FAILURE(PrepareSlowRemirroring());
  const StorageNode& spare = *FindReplica("spare");
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  simulation_.RunFor(1s);
  ASSERT_EQ(CountReplicas("current"), 1);
  EXPECT_NE(spare.GetStores().front()->GetUsedBytes(kSegment), 0);
  ASSERT_OK(WaitForState(*left_, "current"));
  simulation_.RunFor(2s);
  EXPECT_EQ(spare.GetStores().front()->GetUsedBytes(kSegment), 0);
}

TEST_P(RecoveryContentTest, SalvagesTheSparesAgainIfTheRecoveredReplicaIsLost) {
  ASSERT_NO_FATAL_FAILURE(PrepareSlowRemirroring());
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  simulation_.RunFor(500ms);
  right_->Kill();
  simulation_.RunFor(6s);
  const Content expected = ReadNewestWrites();
  ASSERT_GT(expected[head_][14], 1);
  RecoverAndExpect(expected);
}

TEST_P(RecoveryContentTest, RestoresADamagedBlockFromASalvagedReplica) {
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, 50 * kBlockSize}));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  // The second spare does not cover the absent replica.
  WriteBlocks({0, 1});
  ASSERT_OK(TakeOffline(*FindReplica("spare")));
  WriteBlocks({0, 2});
  StorageNode& spare = *FindReplica("spare");
  KillSurvivorDuringCopy("repair.fetch", spare, 200ms);
  CorruptBlock(*right_, /*write=*/1, 50 * kBlockSize);
  right_->Start();
  DetachDisk();
  Content expected(2, std::vector<RequestId>(kBlocks.GetCount()));
  std::ranges::fill(std::span(expected[1]).subspan(50), 1);
  expected[1][0] = 4;
  expected[1][1] = 5;
  RecoverAndExpect(expected);
}

TEST_P(RecoveryContentTest, InterruptedSalvageLosesNothingIfTheSurvivorReturns) {
  ASSERT_NO_FATAL_FAILURE(LoseOneOfThreeSpares());
  DetachDisk();
  ASSERT_FALSE(cluster_.CallAdmin("recover_disk", "name: 'disk'", 1us).ok());
  ASSERT_OK(cluster_.WaitForMark("repair.salvage"));
  simulation_.RunFor(5ms);
  ASSERT_FALSE(GetProgress(*right_).IsComplete());
  right_->Kill();
  left_->Start();
  simulation_.RunFor(30s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    ASSERT_OK(cluster_.WaitUntilHealthy());
    node.Kill();
    ASSERT_OK(ReadDisk());
    node.Start();
  }
}

INSTANTIATE_TEST_SUITE_P(ChangeLogLengths, RecoveryContentTest, ::testing::Values(4, 1 << 20));

class OverflowedRecoveryTest : public RecoveryContentTest {};

TEST_P(OverflowedRecoveryTest, RefusesIfEitherReplicaMayBeNewer) {
  ASSERT_NO_FATAL_FAILURE(LoseSurvivorAfterTwoRuns());
  const Content expected = ReadNewestWrites();
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("recover_disk", "name: 'disk'").status()),
              ::testing::HasSubstr("do not show which is newer"));
  EXPECT_FALSE(HasReached("repair.salvage"));
  EXPECT_EQ(ReadNewestWrites(), expected);
  FindReplica("syncing")->Kill();
  simulation_.RunFor(6s);
  RecoverAndExpect(ReadNewestWrites());
}

TEST_P(OverflowedRecoveryTest, GivesUpANamedReplicaWhileItsServerRuns) {
  ASSERT_NO_FATAL_FAILURE(LoseSurvivorAfterTwoRuns());
  const std::string spare = FindReplica("syncing")->GetName();
  const auto read_writes = [&](const StorageNode& node) {
    return ReadStoredWrites(simulation_, *node.GetStores().front(), kSegment, head_, kBlocks)
        .value();
  };
  std::vector<RequestId> expected = read_writes(*right_);
  // The writes that remain in the spare's change log are known to be the newest.
  const StorageNode& spare_node = *FindReplica("syncing");
  for (const Change& change : spare_node.GetStores().front()->GetChanges(kSegment)) {
    if (change.kind != ChangeKind::kWrite) continue;
    expected[change.blocks.begin] = read_writes(spare_node)[change.blocks.begin];
  }
  ASSERT_NE(expected, read_writes(*right_));
  const auto recover_disk = [&](const std::string& server) {
    return cluster_.CallAdmin("recover_disk", "name: 'disk' given_up_servers: '" + server + "'")
        .status();
  };
  ASSERT_THAT(GetMessage(RecoverDisk({})), ::testing::HasSubstr("--give-up"));
  ASSERT_THAT(GetMessage(recover_disk(left_->GetName())), ::testing::HasSubstr("--give-up"));
  ASSERT_EQ(recover_disk("unknown").code(), StatusCode::kNotFound);
  ASSERT_OK(recover_disk(spare));
  simulation_.RunFor(5s);
  ASSERT_EQ(GetState(*right_), "current");
  EXPECT_EQ(read_writes(*right_), expected);
}

TEST_P(OverflowedRecoveryTest, KeepsTheBlocksThatOnlyTheGivenUpReplicaHas) {
  ASSERT_NO_FATAL_FAILURE(LoseSurvivorAfterTwoRuns());
  RecoverAndExpect(ReadNewestWrites(), {right_});
}

TEST_P(OverflowedRecoveryTest, GivesUpTwoOfThreeAmbiguousReplicas) {
  ASSERT_OK(TakeOffline(*right_));
  AddSnapshot();
  StorageNode* spare = FindReplica("spare");
  StorageNode* former_spare = &FindUnusedServer();
  for (int run_index = 0; run_index < 4; ++run_index) {
    if (run_index != 0) {
      ASSERT_OK(TakeOffline(*spare));
      std::swap(spare, former_spare);
      ASSERT_OK(WaitForState(*spare, "spare"));
      former_spare->Start();
    }
    // Both of the replicas that have this block are given up.
    if (run_index == 0) WriteBlocks({30, 31});
    WriteBlocks({10, 30});
    WaitForTrimmedChangeLogs();
  }
  left_->Kill();
  right_->Start();
  DetachDisk();
  const Content expected = ReadNewestWrites();
  for (const StorageNode* node : {right_, spare, former_spare}) {
    ASSERT_THAT(GetMessage(RecoverDisk({node})), ::testing::HasSubstr("--give-up"));
  }
  RecoverAndExpect(expected, {right_, former_spare});
}

INSTANTIATE_TEST_SUITE_P(ChangeLogLengths, OverflowedRecoveryTest, ::testing::Values(4));

class LoggedRecoveryTest : public RecoveryContentTest {};

TEST_P(LoggedRecoveryTest, KeepsTheEarlierRunOfASpareThatHadStartedAFullCopy) {
  ASSERT_NO_FATAL_FAILURE(LoseSurvivorAfterTwoRuns());
  RecoverAndExpect(ReadNewestWrites());
}

INSTANTIATE_TEST_SUITE_P(ChangeLogLengths, LoggedRecoveryTest, ::testing::Values(1 << 20));

}  // namespace
}  // namespace petal
