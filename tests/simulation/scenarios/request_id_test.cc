// A request with a --request-id is applied once, also across a metadata recovery.

#include <gmock/gmock.h>

#include <algorithm>

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class RequestIdTest : public RecoveryScenario {
 protected:
  using RecoveryScenario::RecoveryScenario;

  static constexpr uint64_t kKey = 77;
  static constexpr const char* kCreation = "name: 'other' size_bytes: 4096";
  static constexpr const char* kSnapshot = "disk: 'disk' snapshot: 'daily'";

  Task<> SendRequest(pb::AdminRequest request, std::optional<Status>& status) {
    const SimulatedCluster::AdminResult result = co_await cluster_.SendAdminRequest(request);
    status = result.status();
  }

  static pb::AdminRequest MakeKeyedRequest(const std::string& action, const std::string& fields,
                                           uint64_t key, bool has_request_id) {
    pb::AdminRequest request = MakeAdminRequest(action, fields);
    request.set_idempotency_key(key);
    request.set_has_request_id(has_request_id);
    return request;
  }

  Status CallWithKey(const std::string& action, const std::string& fields, uint64_t key = kKey,
                     bool has_request_id = true) {
    std::optional<Status> status;
    TaskScope tasks;
    tasks.Spawn(SendRequest(MakeKeyedRequest(action, fields, key, has_request_id), status));
    simulation_.RunUntil([&] { return status.has_value(); }, 60s);
    return status.value_or(absl::DeadlineExceededError("no answer"));
  }

  void RecoverAndRepeat(const std::string& action, const std::string& fields, uint64_t key = kKey) {
    DestroyMetadata();
    ASSERT_OK(RecoverAndStart());
    ASSERT_OK(cluster_.WaitUntilHealthy());
    ASSERT_OK(CallWithKey(action, fields, key));
  }

  void RecreateDiskUnderNewLeader(bool has_request_id) {
    ASSERT_OK(cluster_.CallAdmin("create_disk", kCreation));
    ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
    ASSERT_OK(CallWithKey("delete_disk", "name: 'other'"));
    cluster_.FindLeader()->Kill();
    ASSERT_OK(CallWithKey("create_disk", kCreation, kKey + 1, has_request_id));
  }

  // Creates a disk during the deletion of its predecessor, which it repeats after a recovery.
  void OverlapRequestsAndRecover(bool kills_leader, bool has_creation_id) {
    ASSERT_OK(cluster_.CallAdmin("create_disk", kCreation));
    ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
    simulation_.RunFor(1s);
    // Without the followers, the deletion cannot commit before the creation arrives.
    MetadataNode* leader = cluster_.FindLeader();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      if (&node != leader) node.Pause();
    }
    std::optional<Status> deletion;
    std::optional<Status> creation;
    auto tasks = std::make_unique<TaskScope>();
    tasks->Spawn(
        SendRequest(MakeKeyedRequest("delete_disk", "name: 'other'", kKey, true), deletion));
    simulation_.RunFor(40ms);
    tasks->Spawn(SendRequest(MakeKeyedRequest("create_disk", kCreation, kKey + 1, has_creation_id),
                             creation));
    simulation_.RunFor(60ms);
    ASSERT_FALSE(deletion.has_value());
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      if (&node != leader) node.GetProcess().Resume();
    }
    if (kills_leader) {
      // Both requests commit, but no store receives the backup.
      for (StorageNode& node : cluster_.GetStorageNodes()) node.Pause();
      simulation_.RunFor(100ms);
      tasks.reset();
      leader->Kill();
      for (StorageNode& node : cluster_.GetStorageNodes()) {
        node.Kill();
        node.Start();
      }
      // The retries come after the stores have connected, but before the new leader's first backup.
      simulation_.RunFor(5s);
      creation = CallWithKey("create_disk", kCreation, kKey + 1, has_creation_id);
      deletion = CallWithKey("delete_disk", "name: 'other'");
    }
    simulation_.RunUntil([&] { return deletion.has_value() && creation.has_value(); }, 60s);
    ASSERT_EQ(deletion, absl::OkStatus());
    ASSERT_EQ(creation, absl::OkStatus());
    RecoverAndRepeat("delete_disk", "name: 'other'");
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
  ASSERT_NO_FATAL_FAILURE(RecreateDiskUnderNewLeader(/*has_request_id=*/false));
  RecoverAndRepeat("delete_disk", "name: 'other'");
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'other'"));
}

TEST_F(RequestIdTest, DeletionKeepsADiskCreatedWithAnIdAfterAChangeOfLeaderAndARecovery) {
  ASSERT_NO_FATAL_FAILURE(RecreateDiskUnderNewLeader(/*has_request_id=*/true));
  RecoverAndRepeat("delete_disk", "name: 'other'");
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'other'"));
}

TEST_F(RequestIdTest, DeletionKeepsADiskWhoseCreationOverlappedItAfterARecovery) {
  ASSERT_NO_FATAL_FAILURE(
      OverlapRequestsAndRecover(/*kills_leader=*/false, /*has_creation_id=*/false));
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'other'"));
}

TEST_F(RequestIdTest, DeletionKeepsAnOverlappingCreationWithAnIdAfterAChangeOfLeader) {
  ASSERT_NO_FATAL_FAILURE(
      OverlapRequestsAndRecover(/*kills_leader=*/true, /*has_creation_id=*/true));
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'other'"));
}

TEST_F(RequestIdTest, DeletionKeepsAnOverlappingCreationWithoutAnIdAfterAChangeOfLeader) {
  ASSERT_NO_FATAL_FAILURE(
      OverlapRequestsAndRecover(/*kills_leader=*/true, /*has_creation_id=*/false));
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'other'"));
}

TEST_F(RequestIdTest, DetachKeepsANewerAttachmentAfterAChangeOfLeaderAndARecovery) {
  const std::string attachment = "name: 'disk' gateway: 'gateway-0'";
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  ASSERT_OK(CallWithKey("detach_disk", attachment));
  cluster_.FindLeader()->Kill();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", attachment));
  RecoverAndRepeat("detach_disk", attachment);
  EXPECT_EQ(ShowDisk().attachments_size(), 1);
}

TEST_F(RequestIdTest, KeysSurviveRestartsAndTwoRecoveriesWithoutABackup) {
  ASSERT_OK(CallWithKey("limit_disk", "name: 'disk' iops: 1000"));
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 2000"));
  for (int index = 0; index < 2; ++index) {
    StopMetadata();
    RestartServersAndGateways();
    ASSERT_NO_FATAL_FAILURE(RecoverAndRepeat("limit_disk", "name: 'disk' iops: 1000"));
    EXPECT_EQ(ShowDisk().limits().iops(), 2000);
  }
}

TEST_F(RequestIdTest, RetryWithoutAnIdSucceedsAcrossARecovery) {
  ASSERT_OK(CallWithKey("create_disk", kCreation, kKey, /*has_request_id=*/false));
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(CallWithKey("create_disk", kCreation, kKey, /*has_request_id=*/false));
}

TEST_F(RequestIdTest, RepeatedTrustCoversNoLaterStartOfAMetadataServer) {
  const auto reboot_beside_dead_servers = [&] {
    for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
    GetMetadata(0).Start();
    GetMetadata(1).Start();
    GetStorage(0).Start();
    simulation_.RunFor(10s);
  };
  const std::string names = "names: ['metadata-0', 'metadata-1']";
  reboot_beside_dead_servers();
  ASSERT_FALSE(cluster_.CallAdmin("list_disks", "", 1s).ok());
  ASSERT_OK(CallWithKey("trust_servers", names));
  ASSERT_OK(cluster_.CallAdmin("list_disks", "", 1s));
  reboot_beside_dead_servers();
  ASSERT_OK(CallWithKey("trust_servers", names));
  EXPECT_FALSE(cluster_.CallAdmin("list_disks", "", 1s).ok());
  ASSERT_OK(CallWithKey("trust_servers", names, kKey + 2));
  ASSERT_OK(cluster_.CallAdmin("list_disks", "", 1s));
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

TEST_F(RequestIdTest, MaintenanceKeyReachesABackupWithinTheMinimumInterval) {
  const std::string maintenance = "name: 'storage-1' duration_ms: 3600000";
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  ASSERT_OK(CallWithKey("set_maintenance", maintenance));
  ASSERT_OK(cluster_.CallAdmin("set_maintenance", "name: 'storage-1'"));
  simulation_.RunFor(11s);
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_FALSE(CallWithKey("set_maintenance", maintenance).ok());
  const pb::AdminResponse response = cluster_.CallAdmin("list_servers", "").value();
  for (const pb::ServerInfo& server : response.servers()) EXPECT_EQ(server.state(), "up");
}

TEST_F(RequestIdTest, RevocationKeepsANewerCredentialAfterARecovery) {
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  ASSERT_OK(CallWithKey("revoke_credentials", "serials: 1001 force: true"));
  // The key depends on the credential's name, which now also selects serial 1002.
  RecoverAndRepeat("revoke_credentials", "serials: [1001, 1002] force: true");
  const pb::AdminResponse response = cluster_.CallAdmin("list_revocations", "").value();
  ASSERT_EQ(response.revoked_serials_size(), 1);
  EXPECT_EQ(response.revoked_serials(0), 1001);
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

TEST_F(RequestIdTest, SnapshotThatARecoveryFoundUnfinishedIsCreatedAgain) {
  GetGateway(0).Pause();
  std::optional<Status> creation;
  auto tasks = std::make_unique<TaskScope>();
  tasks->Spawn(SendRequest(MakeKeyedRequest("create_snapshot", kSnapshot, kKey, true), creation));
  simulation_.RunFor(400ms);
  ASSERT_FALSE(creation.has_value());
  tasks.reset();
  StopMetadata();
  GetGateway(0).GetProcess().Resume();
  ASSERT_NO_FATAL_FAILURE(RecoverAndRepeat("create_snapshot", kSnapshot));
  const pb::DiskInfo disk = ShowDisk();
  ASSERT_EQ(disk.snapshots_size(), 2);
  EXPECT_EQ(disk.snapshots(1).name(), "daily");
}

// The single snapshot stands for the only member whose finished record a recovery has found.
TEST_F(RequestIdTest, GroupWithAMissingSnapshotIsNotReportedAsCreated) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", kCreation));
  ASSERT_OK(CallWithKey("create_snapshot", kSnapshot, kKey, /*has_request_id=*/false));
  const std::string group =
      fmt::format("members {{ {} }} members {{ disk: 'other' snapshot: 'daily' }}", kSnapshot);
  EXPECT_THAT(GetMessage(CallWithKey("create_snapshot_group", group)),
              HasSubstr("only 1 of the 2 snapshots"));
}

TEST_F(RequestIdTest, RepeatedAttachReportsNoNewerAttachment) {
  const std::string attachment = "name: 'other' gateway: 'gateway-0'";
  ASSERT_OK(cluster_.CallAdmin("create_disk", kCreation));
  // The second request finds an existing attachment.
  for (const uint64_t key : {kKey, kKey + 1, kKey, kKey + 1})
    ASSERT_OK(CallWithKey("attach_disk", attachment, key));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", attachment));
  ASSERT_OK(CallWithKey("attach_disk", attachment, kKey + 2));
  for (const uint64_t key : {kKey, kKey + 1})
    EXPECT_THAT(GetMessage(CallWithKey("attach_disk", attachment, key)), HasSubstr("has ended"));
  ASSERT_NO_FATAL_FAILURE(RecoverAndRepeat("attach_disk", attachment, kKey + 2));
  EXPECT_THAT(GetMessage(CallWithKey("attach_disk", attachment)), HasSubstr("has ended"));
}

TEST_F(RequestIdTest, RepeatedAttachOfASnapshotReportsNoNewerAttachment) {
  const std::string attachment = "name: 'disk@daily' gateway: 'gateway-0'";
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", kSnapshot));
  for (int index = 0; index < 2; ++index) ASSERT_OK(CallWithKey("attach_disk", attachment));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", attachment));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", attachment));
  EXPECT_THAT(GetMessage(CallWithKey("attach_disk", attachment)), HasSubstr("has ended"));
}

TEST_F(RequestIdTest, RepeatedDrainIsRefusedIfARecoveryCancelledIt) {
  ASSERT_OK(CallWithKey("drain_server", "name: 'storage-2'", kKey + 1));
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-2' cancel: true"));
  ASSERT_OK(CallWithKey("drain_server", "name: 'storage-3'"));
  ASSERT_NO_FATAL_FAILURE(RecoverAndRepeat("drain_server", "name: 'storage-2'", kKey + 1));
  EXPECT_THAT(GetMessage(CallWithKey("drain_server", "name: 'storage-3'")),
              HasSubstr("may have undone"));
}

TEST_F(RequestIdTest, RepeatedDeviceDrainIsRefusedIfARecoveryCancelledIt) {
  const pb::ServerInfo server = cluster_.CallAdmin("list_servers").value().servers(0);
  const std::string drain =
      fmt::format("name: '{}' device: '{}'", server.name(), server.devices(0).label());
  ASSERT_OK(CallWithKey("drain_device", drain));
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(GetMessage(CallWithKey("drain_device", drain)), HasSubstr("may have undone"));
}

TEST_F(RequestIdTest, RepeatedRemovalDoesNotExpelAServerThatHasReturned) {
  StorageNode& server = *ListReplicas("current").front();
  const std::string name = fmt::format("name: '{}'", server.GetName());
  const auto count_expulsions = [&] {
    const pb::AdminResponse response = cluster_.CallAdmin("list_events").value();
    return std::ranges::count_if(response.events(), [](const pb::Event& event) {
      return event.text().starts_with("an operator expelled");
    });
  };
  // As with --no-wait, the first run ends after the expulsion.
  const auto start_removal = [&] {
    std::optional<Status> status;
    TaskScope tasks;
    tasks.Spawn(SendRequest(MakeKeyedRequest("remove_server", name, kKey, true), status));
    simulation_.RunFor(20ms);
    return status.value_or(absl::OkStatus());
  };
  server.Kill();
  simulation_.RunFor(2s);
  ASSERT_OK(start_removal());
  ASSERT_EQ(count_expulsions(), 1);
  server.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(60s);
  server.Kill();
  simulation_.RunFor(2s);
  EXPECT_THAT(GetMessage(start_removal()), HasSubstr("does not expel"));
  EXPECT_EQ(count_expulsions(), 1);
}

TEST_F(RequestIdTest, LargeSnapshotGroupsEvictNoKey) {
  std::vector<std::string> names;
  for (int index = 0; index < 64; ++index) {
    names.push_back(fmt::format("member-{}", index));
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: '{}' size_bytes: 4096 slot_count: 2", names.back())));
  }
  const auto describe_group = [&](int index) {
    std::string fields;
    for (const std::string& name : names)
      fields += fmt::format("members {{ disk: '{}' snapshot: 'group-{}' }}", name, index);
    return fields;
  };
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", kSnapshot));
  simulation_.RunFor(25s);
  ASSERT_OK(CallWithKey("delete_snapshot", kSnapshot));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", kSnapshot));
  // All of these keys select the same value of a RequestTable with up to 16 values.
  const auto get_key = [](int index) { return kKey + uint64_t{2} * 720720 * (index + 1); };
  for (int index = 0; index < 16; ++index)
    ASSERT_OK(CallWithKey("create_snapshot_group", describe_group(index), get_key(index)));
  ASSERT_NO_FATAL_FAILURE(RecoverAndRepeat("delete_snapshot", kSnapshot));
  EXPECT_EQ(ShowDisk().snapshots_size(), 1);
  ASSERT_OK(CallWithKey("create_snapshot_group", describe_group(0), get_key(0)));
}

class SmallDeviceRequestIdTest : public RequestIdTest {
 protected:
  SmallDeviceRequestIdTest() : RequestIdTest({.drive_size = 8 * kMiB}) {}
};

TEST_F(SmallDeviceRequestIdTest, LaterRequestsEvictNoKey) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", kSnapshot));
  simulation_.RunFor(25s);
  ASSERT_OK(CallWithKey("delete_snapshot", kSnapshot));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", kSnapshot));
  for (int index = 1; index <= 600; ++index) {
    ASSERT_OK(CallWithKey("limit_disk", fmt::format("name: 'disk' iops: {}", 1000 + index),
                          kKey + index));
  }
  ASSERT_NO_FATAL_FAILURE(RecoverAndRepeat("delete_snapshot", kSnapshot));
  EXPECT_EQ(ShowDisk().snapshots_size(), 1);
}

class LateGroupTest : public RequestIdTest {
 protected:
  LateGroupTest() : RequestIdTest({.storage_count = 8}, /*slot_count=*/2) {}

  // Creates the disk "other" on servers that are not among `excluded`.
  Status CreateDiskApartFrom(const std::vector<StorageNode*>& excluded) {
    const auto is_excluded = [&](const pb::ReplicaInfo& replica) {
      return std::ranges::count(excluded, replica.server(), &StorageNode::GetName) != 0;
    };
    for (int attempt = 0; attempt < 20; ++attempt) {
      const std::string fields = std::string(kCreation) + " slot_count: 2";
      PETAL_RETURN_IF_ERROR(GetStatus(cluster_.CallAdmin("create_disk", fields)));
      PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response,
                             cluster_.CallAdmin("show_disk", "name: 'other'"));
      if (std::ranges::none_of(response.disks(0).segments(0).replicas(), is_excluded))
        return absl::OkStatus();
      const std::string rename = fmt::format("name: 'other' new_name: 'unused-{}'", attempt);
      PETAL_RETURN_IF_ERROR(GetStatus(cluster_.CallAdmin("rename_disk", rename)));
    }
    return absl::InternalError("every new disk uses an excluded server");
  }
};

TEST_F(LateGroupTest, CancellationThatFindsTheGroupFinishedConfirmsEveryMember) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  const std::vector<StorageNode*> homes = ListReplicas("current");
  ASSERT_OK(CreateDiskApartFrom(homes));
  simulation_.RunFor(30s);
  for (StorageNode* home : homes) home->Pause();
  const std::string first_member = "disk: 'other' snapshot: 'daily'";
  const std::string group =
      fmt::format("members {{ {} }} members {{ {} }}", first_member, kSnapshot);
  std::optional<Status> creation;
  auto tasks = std::make_unique<TaskScope>();
  tasks->Spawn(
      SendRequest(MakeKeyedRequest("create_snapshot_group", group, kKey, false), creation));
  simulation_.RunFor(50ms);
  ASSERT_FALSE(creation.has_value());
  tasks.reset();
  ASSERT_OK(CallWithKey("cancel_snapshot", first_member, kKey, /*has_request_id=*/false));
  DestroyMetadata();
  for (StorageNode* home : homes) {
    home->Kill();
    home->Start();
  }
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {}));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  EXPECT_EQ(ShowDisk().snapshots_size(), 1);
}

class UndoneRequestTest : public RequestIdTest {
 protected:
  UndoneRequestTest() : RequestIdTest({.storage_count = 6}, /*slot_count=*/2) {}
};

TEST_F(UndoneRequestTest, RepetitionIsRefusedIfOnlyItsKeyHasSurvived) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  simulation_.RunFor(25s);
  const std::vector<StorageNode*> homes = ListReplicas("current");
  for (StorageNode* home : homes) home->Pause();
  std::optional<Status> deletion;
  auto tasks = std::make_unique<TaskScope>();
  tasks->Spawn(SendRequest(MakeKeyedRequest("delete_disk", "name: 'disk'", kKey, true), deletion));
  simulation_.RunFor(50ms);
  // The other servers receive the key with the new disk.
  std::optional<Status> creation;
  tasks->Spawn(
      SendRequest(MakeAdminRequest("create_disk", "name: 'disk' size_bytes: 4096"), creation));
  simulation_.RunFor(200ms);
  ASSERT_FALSE(deletion.has_value());
  tasks.reset();
  DestroyMetadata();
  for (StorageNode* home : homes) {
    home->Kill();
    home->Start();
  }
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {}));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  EXPECT_THAT(GetMessage(CallWithKey("delete_disk", "name: 'disk'")), HasSubstr("may have undone"));
  EXPECT_EQ(ShowDisk().size_bytes(), 4096);
}

}  // namespace
}  // namespace petal
