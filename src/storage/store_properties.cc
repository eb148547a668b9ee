#include "storage/store_properties.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {
namespace {

constexpr int kMaxBootCount = 56;
// The limit of BlockStore::SetProperties.
constexpr size_t kMaxPropertiesSize = 2 * kKiB;
// Set in the counter of StorageDevice::host_update while the store knows of a later epoch.
constexpr uint64_t kLaterEpochFlag = uint64_t{1} << 63;

Epoch GetUpdateEpoch(const HostCounter& host_update) {
  return host_update.GetCommitCounter() & ~kLaterEpochFlag;
}

// `counter` may be of an earlier boot than the last, if the device has run on another machine
// since.
void CompareWithHost(const HostCounter& counter, pb::StoreProperties& properties) {
  for (pb::Boot& boot : *properties.mutable_boots()) {
    const bool is_recorded_boot = boot.id() == counter.GetBootId();
    const bool is_last_boot = &boot == &*properties.boots().rbegin();
    if (boot.commit_counter() < counter.GetCommitCounter()) {
      if (is_recorded_boot || is_last_boot) boot.set_integrity(pb::Boot::ROLLED_BACK);
    } else if (is_recorded_boot && is_last_boot) {
      boot.set_integrity(pb::Boot::COMPLETE);
    }
  }
}

// Returns whether the device predates the host's last boot. Its counter may be the higher one, if
// that boot has started from an older image. A device forgets a boot only at a later registration.
bool LacksBootOfHost(const StorageDevice& device, const pb::StoreProperties& properties) {
  const HostCounter* counter = device.store->GetHostCounter();
  return counter != nullptr && counter->GetBootId() != 0 && device.host_update != nullptr &&
         std::ranges::count(properties.boots(), counter->GetBootId(), &pb::Boot::id) == 0 &&
         properties.highest_epoch() < GetUpdateEpoch(*device.host_update);
}

}  // namespace

StatusOr<pb::StoreProperties> ParseOwnProperties(const std::string& properties,
                                                 const std::string& label,
                                                 const std::string& cluster_id,
                                                 const std::string& server) {
  pb::StoreProperties message;
  if (!message.ParseFromString(properties)) {
    return absl::DataLossError(
        fmt::format("device {} has malformed properties; format it again", label));
  }
  if (message.boots().empty()) {
    message.set_cluster_id(cluster_id);
    message.set_server(server);
  }
  if (message.cluster_id() != cluster_id) {
    return absl::FailedPreconditionError(fmt::format(
        "device {} belongs to another cluster; remove it from the configuration or format it",
        label));
  }
  if (message.server() != server) {
    return absl::FailedPreconditionError(
        fmt::format("device {} belongs to server {:?}; start it under that name or format it",
                    label, message.server()));
  }
  return message;
}

Status StoreProperties::BeginBoot() {
  const StorageOptions& options = context_.options;
  PETAL_ASSIGN_OR_RETURN(message_, ParseOwnProperties(device_.store->GetProperties(), device_.label,
                                                      options.cluster.cluster_id, options.name));
  if (!message_.boots().empty()) {
    pb::Boot& last_boot = *message_.mutable_boots()->rbegin();
    last_boot.set_commit_counter(device_.store->GetCommitCounter());
    if (const HostCounter* counter = device_.store->GetHostCounter())
      CompareWithHost(*counter, message_);
    if (LacksBootOfHost(device_, message_) ||
        (device_.store->MayLackCommits() && last_boot.integrity() != pb::Boot::COMPLETE)) {
      last_boot.set_integrity(pb::Boot::ROLLED_BACK);
    }
  }
  // The first entry is the last that is known to be registered.
  if (message_.boots_size() >= kMaxBootCount) message_.mutable_boots()->DeleteSubrange(1, 1);
  message_.add_boots()->set_id(context_.node.loop.GetRandom());
  Save();
  return absl::OkStatus();
}

pb::RegisterServer::Store StoreProperties::DescribeBoot() const {
  pb::RegisterServer::Store boot;
  boot.set_uuid(device_.store->GetUuid());
  boot.set_label(device_.label);
  boot.set_capacity_bytes(device_.store->GetUsage().capacity_bytes);
  boot.set_was_registered(message_.highest_epoch() != 0);
  boot.set_installation_id(message_.installation_id());
  boot.set_highest_epoch(message_.highest_epoch());
  *boot.mutable_last_update() = message_.last_update();
  boot.set_rollback_incarnation(message_.rollback_incarnation());
  boot.set_boot_id(message_.boots().rbegin()->id());
  boot.mutable_earlier_boots()->Add(message_.boots().begin(), message_.boots().end() - 1);
  if (IsRolledBack() && device_.host_update != nullptr && device_.host_update->GetBootId() != 0) {
    boot.mutable_host_last_update()->set_epoch(GetUpdateEpoch(*device_.host_update));
    boot.mutable_host_last_update()->set_term_id(device_.host_update->GetBootId());
    boot.set_is_host_update_latest((device_.host_update->GetCommitCounter() & kLaterEpochFlag) ==
                                   0);
  }
  return boot;
}

void StoreProperties::SetRegistration(StoreId id, Epoch incarnation, bool is_refuted_by_leader) {
  const pb::Boot& boot = *message_.boots().rbegin();
  if ((id == id_ && incarnation == incarnation_) || boot.integrity() == pb::Boot::COMPLETE) return;
  id_ = id;
  incarnation_ = incarnation;
  GetRecoveryHints().set_incarnation(incarnation);
  const bool was_rolled_back = IsRolledBack();
  if (id != 0 && (was_rolled_back || is_refuted_by_leader))
    message_.set_rollback_incarnation(incarnation);
  message_.mutable_boots()->DeleteSubrange(0, message_.boots_size() - 1);
  if (was_rolled_back) StartHostCounter();
  message_.set_highest_epoch(std::max(message_.highest_epoch(), incarnation));
  Save();
}

bool StoreProperties::IsRolledBack() const {
  return std::ranges::count(message_.boots(), pb::Boot::ROLLED_BACK, &pb::Boot::integrity) != 0;
}

void StoreProperties::StartHostCounter() {
  if (IsRolledBack()) return;
  device_.store->StartHostCounter(message_.boots().rbegin()->id());
}

void StoreProperties::EndBoot() {
  incarnation_ = 0;
  message_.mutable_boots()->rbegin()->set_integrity(pb::Boot::COMPLETE);
  Save();
}

void StoreProperties::SetInstallationId(uint64_t installation_id) {
  if (id_ == 0 || installation_id == 0 || installation_id == message_.installation_id()) return;
  message_.set_installation_id(installation_id);
  Save();
}

void StoreProperties::RecordUpdate(const pb::MapUpdate& update, bool affects_store) {
  if (id_ == 0) return;
  if (HostCounter* host_update = device_.host_update) {
    if (host_update->GetBootId() != update.term_id())
      host_update->BeginBoot(update.term_id(), update.epoch());
    const bool has_later_epoch = message_.highest_epoch() > update.epoch();
    host_update->SetCommitCounter(update.epoch() | (has_later_epoch ? kLaterEpochFlag : 0));
  }
  // A recovery takes a term that no device has recorded for a sign of old images.
  const bool is_new_term = message_.last_update().term_id() != update.term_id();
  message_.mutable_last_update()->set_epoch(update.epoch());
  message_.mutable_last_update()->set_term_id(update.term_id());
  // A recovery interprets these two relative to last_update, so they change together.
  pb::RecoveryHints& hints = GetRecoveryHints();
  if (update.last_store_id() != 0) hints.set_epoch(update.epoch());
  if (!update.terms().empty()) *hints.mutable_terms() = update.terms();
  SetInstallationId(update.installation_id());
  if (affects_store || is_new_term) Save();
}

void StoreProperties::RaiseHighestEpoch(Epoch epoch) {
  if (HostCounter* host_update = device_.host_update;
      host_update != nullptr && epoch > GetUpdateEpoch(*host_update))
    host_update->SetCommitCounter(host_update->GetCommitCounter() | kLaterEpochFlag);
  if (epoch <= message_.highest_epoch()) return;
  message_.set_highest_epoch(epoch);
  Save();
}

void StoreProperties::Save() {
  while (message_.ByteSizeLong() > kMaxPropertiesSize && !GetRefusedPatches().empty())
    GetRefusedPatches().RemoveLast();
  device_.store->SetProperties(message_.SerializeAsString());
}

}  // namespace petal
