// No move, return or conversion leaves a segment fewer running copies than its disk has set.

#include <gmock/gmock.h>

#include <algorithm>
#include <set>
#include <string>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class CopyCountTest : public MirrorScenario {
 protected:
  explicit CopyCountTest(size_t storage_count = 5, uint32_t copy_count = 3)
      : MirrorScenario({.storage_count = storage_count,
                        .cluster = {.default_copy_count = copy_count},
                        .storage = {.repair_batch_records = 1}},
                       /*slot_count=*/4) {}

  pb::DiskInfo DescribeDisk() {
    return cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0);
  }

  // Returns the fewest current replicas of a segment on servers other than `excluded`.
  size_t CountCopies(const StorageNode* excluded = nullptr) {
    size_t min_count = SIZE_MAX;
    const pb::DiskInfo disk = DescribeDisk();
    for (const pb::SegmentInfo& segment : disk.segments()) {
      std::set<std::string> servers;
      for (const pb::ReplicaInfo& replica : segment.replicas()) {
        if (replica.state() == "current") servers.insert(replica.server());
      }
      if (excluded != nullptr) servers.erase(excluded->GetName());
      min_count = std::min(min_count, servers.size());
    }
    return min_count;
  }

  // Returns the minimum of CountCopies during `duration`.
  size_t MonitorCopies(Duration duration, const StorageNode* excluded = nullptr) {
    size_t min_count = SIZE_MAX;
    const Duration end_time = simulation_.GetElapsedTime() + duration;
    for (; simulation_.GetElapsedTime() < end_time; simulation_.RunFor(50ms))
      min_count = std::min(min_count, CountCopies(excluded));
    return min_count;
  }

  StorageNode& FindUnusedServer() {
    const std::string disk = DescribeDisk().DebugString();
    return *std::ranges::find_if(cluster_.GetStorageNodes(), [&](const StorageNode& node) {
      return disk.find(node.GetName()) == std::string::npos;
    });
  }

  Status SetMaintenance(const StorageNode& node, Duration duration) {
    return GetStatus(cluster_.CallAdmin(
        "set_maintenance",
        fmt::format("name: '{}' duration_ms: {}", node.GetName(), duration / 1ms)));
  }
  Status DrainServer(const StorageNode& node) {
    return GetStatus(cluster_.CallAdmin("drain_server", "name: '" + node.GetName() + "'"));
  }

  // No gateway reports the server, so its replicas stay current.
  void PowerOffBesideIdleDisk(StorageNode& node) {
    simulation_.RunFor(65s);
    cluster_.SplitNetwork({&node});
    node.PowerOff();
    simulation_.RunFor(15s);
    ASSERT_EQ(GetState(node), "current");
  }
};

TEST_F(CopyCountTest, DrainIsRefusedIfTheThirdServerIsInMaintenance) {
  ASSERT_OK(SetMaintenance(FindUnusedServer(), 1h));
  ASSERT_OK(DrainServer(*left_));
  EXPECT_THAT(GetMessage(DrainServer(*right_)), testing::HasSubstr("too few servers"));
  EXPECT_EQ(MonitorCopies(20s), 3);
}

TEST_F(CopyCountTest, DrainsWaitForAServerThatEntersMaintenance) {
  StorageNode& unused = FindUnusedServer();
  ASSERT_OK(DrainServer(*left_));
  ASSERT_OK(DrainServer(*right_));
  ASSERT_OK(SetMaintenance(unused, 1h));
  EXPECT_EQ(MonitorCopies(20s), 3);
  ASSERT_OK(SetMaintenance(unused, 0s));
  EXPECT_EQ(MonitorCopies(30s), 3);
  EXPECT_EQ(CountCopies(left_), 3);
  EXPECT_EQ(CountCopies(right_), 3);
}

TEST_F(CopyCountTest, ConversionKeepsTheThirdReplicaBesideADeadHome) {
  ASSERT_NO_FATAL_FAILURE(PowerOffBesideIdleDisk(*left_));
  ASSERT_OK(cluster_.CallAdmin("set_disk", "name: 'disk' copy_count: 2"));
  EXPECT_EQ(MonitorCopies(20s, left_), 2);
  network_.Heal();
  left_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(DescribeSegment().replicas_size(), 2);
}

class TwoCopyCountTest : public CopyCountTest {
 protected:
  TwoCopyCountTest() : CopyCountTest(/*storage_count=*/5, /*copy_count=*/2) {}
};

TEST_F(TwoCopyCountTest, DrainKeepsItsSourceBesideADeadHome) {
  ASSERT_NO_FATAL_FAILURE(PowerOffBesideIdleDisk(*left_));
  ASSERT_OK(DrainServer(*right_));
  simulation_.RunFor(30s);
  EXPECT_EQ(GetState(*right_), "current");
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(GetState(*right_), "");
  ASSERT_OK(ReadDisk());
}

// The parameter is the index of the server that returns.
class FourServerCopyCountTest : public CopyCountTest, public testing::WithParamInterface<size_t> {
 protected:
  FourServerCopyCountTest() : CopyCountTest(/*storage_count=*/4) {}
};

INSTANTIATE_TEST_SUITE_P(Servers, FourServerCopyCountTest, testing::Range<size_t>(0, 4));

TEST_P(FourServerCopyCountTest, ReturnDuringRemirroringRestoresTheRing) {
  const auto list_servers = [&] {
    std::vector<std::set<std::string>> servers;
    const pb::DiskInfo disk = DescribeDisk();
    for (const pb::SegmentInfo& segment : disk.segments()) {
      servers.emplace_back();
      for (const pb::ReplicaInfo& replica : segment.replicas())
        servers.back().insert(replica.server());
    }
    return servers;
  };
  const auto original_servers = list_servers();
  StorageNode& node = GetStorage(GetParam());
  node.Kill();
  for (const StorageNode& first : cluster_.GetStorageNodes()) {
    for (const StorageNode& second : cluster_.GetStorageNodes())
      network_.SetLinkLatency(first.GetName(), second.GetName(), 50ms);
  }
  ASSERT_OK(cluster_.WaitForMark("metadata.move_slots", 125s));
  simulation_.RunFor(300ms);
  node.Start();
  EXPECT_EQ(MonitorCopies(5s, &node), 2);
  EXPECT_EQ(list_servers(), original_servers);
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

}  // namespace
}  // namespace petal
