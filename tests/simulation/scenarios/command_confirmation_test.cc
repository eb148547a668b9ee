#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/admin_client.h"
#include "simulation/scenarios/recovery_scenario.h"
#include "storage/blob_table.h"

namespace petal {
namespace {

class CommandConfirmationTest : public RecoveryScenario {
 protected:
  explicit CommandConfirmationTest(uint64_t drive_size = ClusterConfig().drive_size)
      : RecoveryScenario({.storage_count = 4, .drive_size = drive_size}, /*slot_count=*/2) {}

  // Renames the disk `outage_duration` after one of its servers has failed, and then loses the
  // other server and the metadata. `before_recovery` runs in between.
  void RenameAndRecover(
      Duration outage_duration, const std::function<void()>& before_recovery = [] {}) {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    simulation_.RunFor(15s);
    const std::vector<StorageNode*> homes = ListReplicas("current");
    homes[0]->PowerOff();
    simulation_.RunFor(outage_duration);
    ASSERT_OK(cluster_.CallAdmin("rename_disk", "name: 'disk' new_name: 'renamed'"));
    homes[1]->PowerOff();
    DestroyMetadata();
    before_recovery();
    homes[0]->Start();
    ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {.accepts_data_loss = true}));
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  }

  Status ShowRenamedDisk() { return cluster_.CallAdmin("show_disk", "name: 'renamed'").status(); }
};

TEST_F(CommandConfirmationTest, CommandDuringAnOutageSurvivesTheLossOfTheDisksOtherServer) {
  ASSERT_NO_FATAL_FAILURE(RenameAndRecover(5s));
  ASSERT_OK(ShowRenamedDisk());
}

TEST_F(CommandConfirmationTest, CommandBeforeAnOutageIsDetectedSurvivesTheSameLoss) {
  ASSERT_NO_FATAL_FAILURE(RenameAndRecover(0s));
  ASSERT_OK(ShowRenamedDisk());
}

class FullDeviceConfirmationTest : public CommandConfirmationTest {
 protected:
  FullDeviceConfirmationTest() : CommandConfirmationTest(/*drive_size=*/16 * kMiB) {}

  static constexpr SegmentId kFiller{.disk = 1000};

  // A recovery would take the filler for a disk.
  void DeleteFillers() {
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (node.GetServer() == nullptr) continue;
      for (const BlockStore* store : node.GetStores())
        const_cast<BlockStore*>(store)->DeleteReplica(kFiller);
    }
  }

  // Fills the devices of the servers that have no replica of the disk, and deletes their backups.
  void FillOtherServers(double fill) {
    const std::vector<uint8_t> data(kBlockSize, 1);
    const std::vector<StorageNode*> homes = ListReplicas("current");
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (std::ranges::count(homes, &node) != 0) continue;
      for (const BlockStore* store : node.GetStores()) {
        const_cast<BlockStore*>(store)->DeleteReplica({kReservedDiskId, BlobTable::kBackup});
        simulation_.RunFor(10ms);
        const auto limit = fill * static_cast<double>(store->GetUsage().capacity_bytes);
        for (uint64_t block = 1; static_cast<double>(store->GetUsage().used_bytes) < limit;
             ++block) {
          ASSERT_OK(
              const_cast<BlockStore*>(store)->Write(kFiller, {.version = {1, block}}, block, data));
          simulation_.RunFor(10us);
        }
      }
    }
  }
};

TEST_F(FullDeviceConfirmationTest, CommandSurvivesBesideDevicesThatRefuseRepair) {
  ASSERT_NO_FATAL_FAILURE(FillOtherServers(0.995));
  ASSERT_NO_FATAL_FAILURE(RenameAndRecover(5s, [this] { DeleteFillers(); }));
  ASSERT_OK(ShowRenamedDisk());
}

// Only one running server can store the result of a command on the disk.
class UnconfirmedCommandTest : public FullDeviceConfirmationTest {
 protected:
  static constexpr char kReason[] =
      "the change is committed, but no storage server has confirmed it, or only one of two";

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(FullDeviceConfirmationTest::SetUp());
    ASSERT_NO_FATAL_FAILURE(FillOtherServers(1));
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    stopped_home_ = ListReplicas("current").front();
    stopped_home_->PowerOff();
    simulation_.RunFor(5s);
  }

  // Unlike SimulatedCluster::CallAdmin, returns the client's own error after its timeout.
  Status CallWithTimeout(const std::string& action, const std::string& fields) {
    std::optional<Status> result;
    TaskScope scope;
    scope.Spawn(SendRequest(MakeAdminRequest(action, fields), result));
    simulation_.RunUntil([&] { return result.has_value(); }, 1min);
    return result.value_or(absl::InternalError("the client has exceeded its timeout"));
  }

  StorageNode* stopped_home_ = nullptr;

 private:
  Task<> SendRequest(pb::AdminRequest request, std::optional<Status>& result) {
    SimulatedProcess& process = cluster_.GetAdminProcess();
    const auto response = co_await CallAdmin(process, process.GetNetwork(),
                                             cluster_.GetConfig().cluster, request, 30s);
    result = response.status();
  }
};

TEST_F(UnconfirmedCommandTest, CommandThatNoSecondServerStoresDoesNotSucceed) {
  const Status status = CallWithTimeout("rename_disk", "name: 'disk' new_name: 'renamed'");
  EXPECT_EQ(status.code(), StatusCode::kDeadlineExceeded);
  EXPECT_THAT(GetMessage(status), testing::StartsWith(kReason));
  ASSERT_OK(ShowRenamedDisk());
  stopped_home_->Start();
  ASSERT_OK(CallWithTimeout("rename_disk", "name: 'renamed' new_name: 'disk'"));
}

// A deletion must work at any fill.
TEST_F(UnconfirmedCommandTest, KnownBugDeletionBesideFullDevicesReportsAFailure) {
  const Status status = CallWithTimeout("delete_disk", "name: 'disk'");
  ASSERT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'").status().code(), StatusCode::kNotFound);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), kReason);
}

class HungServerConfirmationTest : public RecoveryScenario {
 protected:
  HungServerConfirmationTest()
      : RecoveryScenario({.storage_count = 3, .min_drive_count = 4, .max_drive_count = 4},
                         /*slot_count=*/2) {}
};

TEST_F(HungServerConfirmationTest, BackupWaitsForNoDeviceThatIsDown) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  const StorageNode& home = *ListReplicas("current").front();
  for (SimulatedDrive* drive : home.GetDrives()) drive->SetHung(true);
  simulation_.RunFor(40s);
  ASSERT_OK(cluster_.CallAdmin("rename_disk", "name: 'disk' new_name: 'renamed'", 1s));
}

}  // namespace
}  // namespace petal
