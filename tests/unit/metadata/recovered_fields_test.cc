// A metadata recovery starts from a stale state. This lists where it gets each field of the global
// state, and why that is safe. A new field needs an entry.

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <set>
#include <string>

#include "metadata/state.pb.h"

namespace petal {
namespace {

enum class Source { kStaleState, kDevices, kReset, kParts };

struct RecoveredFields {
  const char* message;
  const char* fields;
  Source source;
  const char* reason;
};

constexpr RecoveredFields kRecoveredFields[] = {
    {"Snapshot", "servers stores gateways disks", Source::kParts, "See their messages."},
    {"Snapshot", "format_version", Source::kReset, "It follows from the feature level."},
    {"Snapshot", "epoch", Source::kDevices, "It is 2^32 above the highest that a device knows."},
    {"Snapshot", "last_server_id", Source::kStaleState, "Only the global state has server IDs."},
    {"Snapshot", "last_store_id last_disk_id", Source::kDevices,
     "The highest known ID; disk IDs skip those that only gateways may have seen."},
    {"Snapshot", "feature_level installation_id", Source::kDevices,
     "Each device records them. The level only rises, and the ID never changes."},
    {"Snapshot", "revoked_serials", Source::kDevices,
     "The union. A revocation is permanent, and succeeds only once a device has it."},
    {"Snapshot", "earlier_repair_bytes sealed_change_count planned_change_count events",
     Source::kStaleState, "Statistics and history, on which nothing is decided."},
    {"Snapshot", "ring_templates", Source::kStaleState,
     "They guide the placement; configs say where the data is."},
    {"Snapshot", "former_stores", Source::kStaleState,
     "A removal succeeds only once a backup has it. Absent devices may not return."},
    {"Snapshot", "idempotency_keys request_records", Source::kDevices,
     "The union. A device writes a request's record before the record of any later change."},
    {"Snapshot", "terms", Source::kReset, "The devices may know terms that the state lacks."},
    {"Snapshot", "surveyed_histories", Source::kDevices,
     "Each recovery adds what it has found, or clears them if it accepts data loss."},
    {"Snapshot", "view_key", Source::kReset, "A gateway that was revoked since may know it."},
    {"Snapshot", "removal_epochs", Source::kReset,
     "Rebuilding a disk removes its segments at the new epoch."},
    {"Snapshot", "max_read_lease_ns", Source::kStaleState,
     "A leader waits for at least its own read_lease."},
    {"Snapshot", "absent_replicas", Source::kDevices, "RebuildConflicts derives them."},
    {"Snapshot", "unproven_epoch last_witness_store_id", Source::kStaleState,
     "The new group's commands replace them, and the devices are fenced against the former one."},

    {"Snapshot.Disk", "record", Source::kParts, "See DiskRecord."},
    {"Snapshot.Disk", "ring_template slots", Source::kStaleState,
     "A stale ring only moves data. A disk that the state lacks gets that of its replicas."},
    {"Snapshot.Disk", "segment_values", Source::kDevices,
     "RebuildConfig lists every replica, and a seal decides which may serve."},

    {"ServerRecord", "id", Source::kStaleState, "A server that the state lacks gets a new one."},
    {"ServerRecord", "name rack", Source::kDevices, "From the server's registration."},
    {"ServerRecord", "is_draining maintenance_end_ms maintenance_epoch", Source::kReset,
     "They may have ended since. The recovery prints a warning."},

    {"StoreRecord", "id server uuid", Source::kDevices, "They never change for a device."},
    {"StoreRecord", "label address first_thread_address capacity_bytes boot_id", Source::kDevices,
     "From the server's registration."},
    {"StoreRecord", "incarnation trusted_since commit_counter", Source::kReset,
     "After the comparison with the stale values, the fence begins a new incarnation."},
    {"StoreRecord", "intact_since was_recovered_whole", Source::kDevices,
     "From the device's boots and replicas."},
    {"StoreRecord", "earlier_boot_ids", Source::kStaleState,
     "A boot never becomes current again, and the next registration adds the missing ones."},
    {"StoreRecord", "move_epoch repair_bytes failure_history", Source::kStaleState,
     "They affect only statistics and waits."},
    {"StoreRecord", "is_expelled is_fenced", Source::kStaleState,
     "The leader readmits a device that is up, and expels one that is down."},
    {"StoreRecord", "is_replaced", Source::kDevices, "It is set exactly for an absent device."},
    {"StoreRecord", "drain_state", Source::kStaleState,
     "An operator's drain is cancelled with a warning. The other states keep every copy."},

    {"GatewayRecord", "name", Source::kDevices, "Each gateway of a disk's record is added."},
    {"GatewayRecord", "instance earlier_instances uri_template shard_count", Source::kStaleState,
     "An instance that contradicts a disk's record is cleared. The registration renews them."},

    {"DiskRecord", "last_gateway", Source::kDevices,
     "From the newest record. It only adds a gateway that a recovery waits for."},
    {"DiskRecord",
     "id name size_bytes attachments attachment_records snapshots head_layer recovery_generation "
     "parent flatten is_flattened restore limits copy_count",
     Source::kDevices,
     "From the newest copy of the record, checked against the replicas. A command succeeds only "
     "once a device has its change."},
    {"DiskRecord",
     "epoch generation owner owner_instance previous_instance previous_generation "
     "ownership_period_start release_requested successor",
     Source::kReset, "A generation without an owner begins, above all that may have existed."},
    {"DiskRecord", "digest digest_generation", Source::kDevices,
     "The new generation makes the digest invalid."},
    {"DiskRecord", "doubtful_segments rebuild_generation rebuild_owner_instance", Source::kDevices,
     "RebuildDisk derives them, and keeps those of an earlier recovery."},
    {"DiskRecord", "slot_count absent_replicas", Source::kReset, "Only devices' copies have them."},
};

TEST(RecoveredFieldsTest, EveryFieldOfTheGlobalStateHasOneEntry) {
  std::multiset<std::string> listed_fields;
  for (const RecoveredFields& entry : kRecoveredFields) {
    for (const auto field : absl::StrSplit(entry.fields, ' '))
      listed_fields.insert(std::string("petal.pb.") + entry.message + "." + std::string(field));
  }
  for (const auto* message : {pb::Snapshot::descriptor(), pb::Snapshot::Disk::descriptor(),
                              pb::ServerRecord::descriptor(), pb::StoreRecord::descriptor(),
                              pb::GatewayRecord::descriptor(), pb::DiskRecord::descriptor()}) {
    for (int index = 0; index < message->field_count(); ++index) {
      const std::string& name = message->field(index)->full_name();
      EXPECT_EQ(listed_fields.erase(name), 1) << name << " needs one entry in kRecoveredFields";
    }
  }
  EXPECT_EQ(listed_fields, std::multiset<std::string>());
}

}  // namespace
}  // namespace petal
