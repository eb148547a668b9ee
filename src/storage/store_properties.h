#pragma once

#include "storage/storage_context.h"
#include "storage/store_properties.pb.h"

namespace petal {

// Parses the properties of the device `label`. Fails if it belongs to another cluster or server.
StatusOr<pb::StoreProperties> ParseOwnProperties(const std::string& properties,
                                                 const std::string& label,
                                                 const std::string& cluster_id,
                                                 const std::string& server);

// A store's identity in the cluster, and what it keeps on its device besides replicas: its boots,
// its position in the history of the global state, and the scrubber's progress.
class StoreProperties {
 public:
  // Both arguments must outlive this object.
  StoreProperties(const StorageContext& context, const StorageDevice& device)
      : context_(context), device_(device) {}

  // Loads the properties and records a new boot. Fails if the store belongs to another cluster or
  // server.
  Status BeginBoot();
  // These two are valid once the boot is durable. A rolled-back store starts the host counter only
  // at its registration, because until then nothing else refutes the device's other images.
  void StartHostCounter();
  pb::RegisterServer::Store DescribeBoot() const;
  // Does nothing after EndBoot.
  void SetRegistration(StoreId id, Epoch incarnation, bool is_refuted_by_leader = false);
  // Ends the incarnation for good, and marks the boot as complete. Any image with that mark holds
  // every write of the boot.
  void EndBoot();
  // Does nothing if `installation_id` is 0, or the store is not registered.
  void SetInstallationId(uint64_t installation_id);

  // 0 until the store is registered.
  StoreId GetId() const { return id_; }
  Epoch GetIncarnation() const { return incarnation_; }

  // Records the position of `update` in the history of the global state: ahead of any later write
  // if `affects_store`, otherwise lazily.
  void RecordUpdate(const pb::MapUpdate& update, bool affects_store);
  void RaiseHighestEpoch(Epoch epoch);
  Epoch GetHighestEpoch() const { return message_.highest_epoch(); }

  // Valid after BeginBoot. Save stores changes to them.
  pb::ChecksumErrorHistory& GetChecksumErrors() { return *message_.mutable_checksum_errors(); }
  pb::ScrubState& GetScrubState() { return *message_.mutable_scrub(); }

  // As GetScrubState.
  pb::RecoveryHints& GetRecoveryHints() { return *message_.mutable_recovery_hints(); }
  // As GetScrubState. Save drops the last entries if the properties exceed their size limit.
  auto& GetRefusedPatches() { return *message_.mutable_refused_patches(); }

  // Ends the incarnation, so that no replica serves until a leader above `epoch` registers it.
  void Fence(Epoch epoch) {
    incarnation_ = 0;
    RaiseHighestEpoch(epoch);
  }

  // Adds the properties to the block store's next commit.
  void Save();

 private:
  // Returns whether the device lacks commits, and no leader has recorded that.
  bool IsRolledBack() const;

  const StorageContext& context_;
  const StorageDevice& device_;
  pb::StoreProperties message_;
  StoreId id_ = 0;
  Epoch incarnation_ = 0;
};

}  // namespace petal
