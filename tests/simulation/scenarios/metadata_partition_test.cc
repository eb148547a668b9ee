#include <absl/strings/match.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

struct Partition {
  // Before the next fault.
  Duration duration;
  // The other storage servers cannot reach the server either, and so confirm that it is down.
  bool includes_storage;
};

// Storage servers that the gateway reaches, but the metadata servers do not.
class MetadataPartitionTest : public MirrorScenarioWithServers<4>,
                              public ::testing::WithParamInterface<Partition> {
 protected:
  void StartPartition(const StorageNode& node) {
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    cluster_.PartitionFromMetadata(node);
    for (const StorageNode& peer : cluster_.GetStorageNodes()) {
      if (GetParam().includes_storage) network_.Partition({node.GetName()}, {peer.GetName()});
    }
  }

  // Writes and reads for `duration`. Fails if a request takes longer than `max_stall`.
  Status RunLoad(Duration duration, Duration max_stall) {
    const Duration end_time = simulation_.GetElapsedTime() + duration;
    for (; simulation_.GetElapsedTime() < end_time; simulation_.RunFor(100ms)) {
      PETAL_RETURN_IF_ERROR(RunRequest(kWriteFirstBlock, max_stall));
      PETAL_RETURN_IF_ERROR(RunRequest(kReadFirstBlock, max_stall));
    }
    return absl::OkStatus();
  }
};

TEST_P(MetadataPartitionTest, DiskServesIfTheSurvivorIsPartitionedAfterAKill) {
  right_->Kill();
  ASSERT_OK(RunLoad(GetParam().duration, 30ms));
  StartPartition(*left_);
  ASSERT_OK(RunLoad(40s, 30ms));
  network_.Heal();
  ASSERT_OK(ReadEachCopy());
}

TEST_P(MetadataPartitionTest, DiskServesIfThePeerOfAPartitionedServerIsKilled) {
  StartPartition(*left_);
  ASSERT_OK(RunLoad(GetParam().duration, 30ms));
  // A merge needs a path from the absent replica to its spare.
  if (GetState(*left_) == "offline") {
    network_.Heal();
    cluster_.PartitionFromMetadata(*left_);
  }
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 200ms));
  ASSERT_OK(RunLoad(40s, 30ms));
  network_.Heal();
  ASSERT_OK(ReadEachCopy());
}

TEST_P(MetadataPartitionTest, DiskServesIfOneOfTwoPartitionedServersLosesItsDevice) {
  StartPartition(*left_);
  StartPartition(*right_);
  ASSERT_OK(RunLoad(GetParam().duration, 30ms));
  EXPECT_NE(cluster_.CallAdmin("get_status").value().status().health(), "unavailable");
  StorageNode* failed = GetState(*left_) == "current" ? right_ : left_;
  failed->GetDrives().front()->GetOptions().write_error_probability = 1;
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  ASSERT_OK(RunLoad(20s, 30ms));
}

TEST_P(MetadataPartitionTest, PartitionedSurvivorGetsASecondSpareAndANewOwner) {
  ASSERT_OK(TakeOffline(*right_));
  StartPartition(*left_);
  ASSERT_OK(RunLoad(GetParam().duration, 30ms));
  FindReplica("spare")->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  CrashOwner();
  StartPartition(*left_);
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(WriteDisk(1));
  EXPECT_TRUE(HasReached("metadata.seal_through_owner"));
}

TEST_P(MetadataPartitionTest, PartitionedSurvivorServesANewSnapshot) {
  ASSERT_OK(TakeOffline(*right_));
  StartPartition(*left_);
  ASSERT_OK(RunLoad(GetParam().duration, 30ms));
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk@first", kReadFirstBlock, 30ms));
  ASSERT_OK(ReadDisk(0, "disk@first"));
}

TEST_P(MetadataPartitionTest, SnapshotOfADiskWithoutOwnerIsReadFromThePartitionedServer) {
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  StartPartition(*left_);
  simulation_.RunFor(GetParam().duration);
  right_->Kill();
  ASSERT_OK(
      cluster_.RunRequest(GetGateway(0), "disk@first", {RequestKind::kRead, 0, kDiskSize}, 1s));
}

INSTANTIATE_TEST_SUITE_P(Partitions, MetadataPartitionTest,
                         ::testing::Values(Partition{0s, false}, Partition{0s, true},
                                           Partition{5s, false}, Partition{30s, false},
                                           Partition{30s, true}),
                         [](const auto& info) {
                           return fmt::format("{}Seconds{}", info.param.duration / 1s,
                                              info.param.includes_storage ? "WithStorage" : "");
                         });

using RelayedPartitionTest = MirrorScenarioWithServers<4>;

TEST_F(RelayedPartitionTest, ServerThatOnlyOtherServersReachServesAfterItsPeerIsKilled) {
  cluster_.PartitionFromMetadata(*left_);
  network_.Partition({"gateway-0"}, {left_->GetName()});
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(2s);
  ASSERT_EQ(GetState(*left_), "offline");
  right_->Kill();
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 2s));
  ASSERT_OK(WriteDisk());
}

class ExpulsionTest : public MirrorScenario {
 protected:
  ExpulsionTest()
      : MirrorScenario({.storage_count = 4, .cluster = {.timing = {.expulsion_timeout = 10s}}}) {}

  bool IsReportedAsExpelled(const StorageNode& node) {
    const pb::AdminResponse events = cluster_.CallAdmin("list_events").value();
    const pb::AdminResponse servers = cluster_.CallAdmin("list_servers").value();
    const auto is_expulsion = [&](const pb::Event& event) {
      return absl::StrContains(event.text(), node.GetName() + " are expelled");
    };
    const auto is_expelled = [&](const pb::ServerInfo& server) {
      return server.name() == node.GetName() && server.state() == "expelled";
    };
    return std::ranges::any_of(events.events(), is_expulsion) ||
           std::ranges::any_of(servers.servers(), is_expelled);
  }

  // Writes for a minute, and fails if a write reaches a server that was reported as expelled.
  void CheckWritesAgainstReports() {
    for (int count = 0; count < 120; ++count, simulation_.RunFor(500ms)) {
      for (const StorageNode* node : {left_, right_}) {
        const bool is_expelled = IsReportedAsExpelled(*node);
        const Version version = GetProgress(*node).last;
        ASSERT_OK(RunRequest(kWriteFirstBlock, 1s));
        ASSERT_FALSE(is_expelled && GetProgress(*node).last > version) << node->GetName();
      }
    }
  }
};

TEST_F(ExpulsionTest, PartitionedNeighboursAreReportedOnceTheirDataHasMoved) {
  cluster_.PartitionFromMetadata(*left_);
  cluster_.PartitionFromMetadata(*right_);
  ASSERT_NO_FATAL_FAILURE(CheckWritesAgainstReports());
  EXPECT_TRUE(IsReportedAsExpelled(*left_));
  EXPECT_TRUE(IsReportedAsExpelled(*right_));
  left_->Kill();
  right_->Kill();
  ASSERT_OK(ReadDisk());
}

TEST_F(ExpulsionTest, BypassedServerIsNotReportedWhileItsOldWriteSetServes) {
  // The other servers confirm only the silence of right_.
  cluster_.SplitNetwork({&GetGateway(0), right_});
  cluster_.PartitionFromMetadata(*left_);
  network_.UnblockLink("gateway-0", left_->GetName());
  network_.UnblockLink(left_->GetName(), "gateway-0");
  ASSERT_NO_FATAL_FAILURE(CheckWritesAgainstReports());
  StorageNode* bypassed = FindReplica("offline");
  ASSERT_NE(bypassed, nullptr);
  network_.Heal();
  cluster_.PartitionFromMetadata(*bypassed);
  ASSERT_NO_FATAL_FAILURE(CheckWritesAgainstReports());
  EXPECT_TRUE(IsReportedAsExpelled(*bypassed));
}

TEST_F(ExpulsionTest, ExpelledServerIsReportedAsBackBeforeItServesTheOnlyCopy) {
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != right_) node.Kill();
  }
  cluster_.PartitionFromMetadata(*left_);
  // The only possible second member stays in the write set while the gateway reaches it.
  network_.Isolate(left_->GetName());
  ASSERT_OK(WaitForState(*left_, "offline"));
  network_.Heal();
  cluster_.PartitionFromMetadata(*left_);
  cluster_.CallAdmin("remove_server", "name: '" + left_->GetName() + "'", 2s).IgnoreError();
  simulation_.RunFor(2s);
  ASSERT_TRUE(IsReportedAsExpelled(*left_));
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  const pb::AdminResponse events = cluster_.CallAdmin("list_events").value();
  EXPECT_TRUE(std::ranges::any_of(events.events(), [](const pb::Event& event) {
    return absl::StrContains(event.text(), "serves again after its expulsion");
  }));
}

}  // namespace
}  // namespace petal
