// A request with a --request-id is applied once, also across a metadata recovery.

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

class RequestIdTest : public RecoveryScenario {
 protected:
  static constexpr uint64_t kKey = 77;
  static constexpr const char* kSnapshot = "disk: 'disk' snapshot: 'daily'";

  Task<> SendRequest(pb::AdminRequest request, std::optional<Status>& status) {
    const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
    status = result.status();
  }

  Status CallWithKey(const std::string& action, const std::string& fields, uint64_t key = kKey,
                     bool has_request_id = true) {
    pb::AdminRequest request = MakeAdminRequest(action, fields);
    request.set_idempotency_key(key);
    request.set_has_request_id(has_request_id);
    std::optional<Status> status;
    TaskScope tasks;
    tasks.Spawn(SendRequest(request, status));
    simulation_.RunUntil([&] { return status.has_value(); }, 60s);
    return status.value_or(absl::DeadlineExceededError("no answer"));
  }

  void RecoverAndRepeat(const std::string& action, const std::string& fields) {
    DestroyMetadata();
    ASSERT_OK(RecoverAndStart());
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(CallWithKey(action, fields));
  }

  pb::DiskInfo ShowDisk() {
    return cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0);
  }
};

TEST_F(RequestIdTest, DeletionKeepsANewerSnapshotAfterARecovery) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", kSnapshot));
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  ASSERT_OK(CallWithKey("delete_snapshot", kSnapshot));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", kSnapshot));
  RecoverAndRepeat("delete_snapshot", kSnapshot);
  EXPECT_EQ(ShowDisk().snapshots_size(), 1);
}

TEST_F(RequestIdTest, DeletionKeepsANewerDiskAfterAChangeOfLeaderAndARecovery) {
  const std::string creation = "name: 'other' size_bytes: 4096";
  ASSERT_OK(cluster_.CallAdmin("create_disk", creation));
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  ASSERT_OK(CallWithKey("delete_disk", "name: 'other'"));
  cluster_.FindLeader()->Kill();
  ASSERT_OK(cluster_.CallAdmin("create_disk", creation));
  RecoverAndRepeat("delete_disk", "name: 'other'");
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'other'"));
}

TEST_F(RequestIdTest, DetachKeepsANewerAttachmentAfterARecovery) {
  const std::string attachment = "name: 'disk' gateway: 'gateway-0'";
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  ASSERT_OK(CallWithKey("detach_disk", attachment));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", attachment));
  RecoverAndRepeat("detach_disk", attachment);
  EXPECT_EQ(ShowDisk().attachments_size(), 1);
}

TEST_F(RequestIdTest, EveryKeyReachesABackupWithinTheMinimumInterval) {
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  ASSERT_OK(CallWithKey("limit_disk", "name: 'disk' iops: 1000"));
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 2000"));
  simulation_.RunFor(11s);
  RecoverAndRepeat("limit_disk", "name: 'disk' iops: 1000");
  EXPECT_EQ(ShowDisk().limits().iops(), 2000);
}

// A first run without has_request_id stands for one that ends before the leader remembers its key.
TEST_F(RequestIdTest, InterruptedSnapshotCreationIsNotRepeatedAfterARename) {
  ASSERT_OK(CallWithKey("create_snapshot", kSnapshot, kKey, /*has_request_id=*/false));
  ASSERT_OK(cluster_.CallAdmin("rename_disk", "name: 'disk@daily' new_name: 'monday'"));
  ASSERT_OK(CallWithKey("create_snapshot", kSnapshot));
  EXPECT_EQ(ShowDisk().snapshots_size(), 1);
}

TEST_F(RequestIdTest, InterruptedSnapshotCreationIsNotRepeatedAfterADeletion) {
  ASSERT_OK(CallWithKey("create_snapshot", kSnapshot, kKey, /*has_request_id=*/false));
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", kSnapshot));
  ASSERT_OK(CallWithKey("create_snapshot", kSnapshot));
  EXPECT_EQ(ShowDisk().snapshots_size(), 0);
}

}  // namespace
}  // namespace petal
