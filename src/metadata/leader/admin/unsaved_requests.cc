#include "metadata/leader/admin/unsaved_requests.h"

#include <algorithm>
#include <vector>

#include "metadata/commands/ownership_commands.h"
#include "protocol/copy_count.h"
#include "protocol/new_snapshots.h"

namespace petal {
namespace {

// Twice the keys that the global state remembers, because a failed request has an entry too.
constexpr size_t kMaxEntryCount = 8192;

// A target is the name of a disk or snapshot, or such a name, "@" and one of its properties.
std::string FormatAttachmentTarget(const std::string& name, const std::string& gateway) {
  return name + "@attachment to " + gateway;
}

std::string FormatCopyCountTarget(const std::string& name) { return name + "@copy count"; }

std::string GetDestroyedTarget(const pb::AdminRequest& request) {
  if (request.has_delete_disk()) return request.delete_disk().name();
  if (request.has_rename_disk()) return request.rename_disk().name();
  if (request.has_delete_snapshot())
    return request.delete_snapshot().disk() + "@" + request.delete_snapshot().snapshot();
  if (request.set_disk().copy_count() == kMinCopyCount)
    return FormatCopyCountTarget(request.set_disk().name());
  if (request.attach_disk().force())
    return FormatAttachmentTarget(request.attach_disk().name(), "any gateway");
  const pb::AdminRequest::DetachDisk& detach =
      request.has_detach_disk() ? request.detach_disk() : request.detach_unused_disk();
  return detach.name().empty() ? "" : FormatAttachmentTarget(detach.name(), detach.gateway());
}

std::vector<std::string> ListCreatedTargets(const pb::AdminRequest& request) {
  if (request.has_create_disk()) return {request.create_disk().name()};
  if (request.has_publish_disk()) return {request.publish_disk().name()};
  if (request.set_disk().copy_count() > kMinCopyCount)
    return {FormatCopyCountTarget(request.set_disk().name())};
  if (request.has_rename_disk()) {
    const pb::AdminRequest::RenameDisk& rename = request.rename_disk();
    const std::string disk = GetDiskName(rename.name());
    return {disk == rename.name() ? rename.new_name() : disk + "@" + rename.new_name()};
  }
  if (request.has_attach_disk()) {
    const pb::AdminRequest::AttachDisk& attach = request.attach_disk();
    return {FormatAttachmentTarget(attach.name(), attach.gateway()),
            FormatAttachmentTarget(attach.name(), "any gateway")};
  }
  std::vector<std::string> targets;
  for (const pb::AdminRequest::CreateSnapshot& create : ListNewSnapshots(request))
    targets.push_back(create.disk() + "@" + create.snapshot());
  return targets;
}

}  // namespace

void UnsavedRequests::AddRequest(const pb::AdminRequest& request) {
  const uint64_t key = request.idempotency_key();
  if (!request.has_request_id() || std::ranges::count(entries_, key, &Entry::key) != 0) return;
  entries_.push_back({key, GetDestroyedTarget(request)});
  if (entries_.size() > kMaxEntryCount) entries_.pop_front();
}

void UnsavedRequests::SetSavedKeys(const std::deque<uint64_t>& keys) {
  saved_keys_.emplace(keys.begin(), keys.end());
  std::erase_if(entries_, [&](const Entry& entry) { return saved_keys_->contains(entry.key); });
}

bool UnsavedRequests::IsUnsaved(const Entry& entry) const {
  return !(saved_keys_ && saved_keys_->contains(entry.key)) && state_.HasSeenKey(entry.key);
}

bool UnsavedRequests::HasUnsavedRequest() const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return IsUnsaved(entry); });
}

BackupNeed UnsavedRequests::GetKnownBackupNeed(const pb::AdminRequest& request) const {
  for (const std::string& target : ListCreatedTargets(request)) {
    const std::string prefix = target + "@";
    const auto destroys_target = [&](const Entry& entry) {
      return (entry.target == target || entry.target.starts_with(prefix)) &&
             entry.key != request.idempotency_key() && IsUnsaved(entry);
    };
    if (std::ranges::any_of(entries_, destroys_target))
      return request.has_attach_disk() ? BackupNeed::kPreferred : BackupNeed::kRequired;
  }
  return BackupNeed::kNone;
}

BackupNeed UnsavedRequests::GetBackupNeed(const pb::AdminRequest& request) const {
  if (ListCreatedTargets(request).empty() || state_.HasSeenKey(request.idempotency_key()))
    return BackupNeed::kNone;
  if (const BackupNeed need = GetKnownBackupNeed(request); need != BackupNeed::kNone) return need;
  if (saved_keys_ || !has_earlier_requests_) return BackupNeed::kNone;
  return request.has_request_id() || !request.has_attach_disk() ? BackupNeed::kPreferred
                                                                : BackupNeed::kNone;
}

BackupNeed UnsavedRequests::GetBackupNeedAfterCommit(const pb::AdminRequest& request) const {
  // A credential is issued without the leader.
  if (request.has_revoke_credentials() && request.has_request_id() &&
      IsUnsaved({request.idempotency_key(), ""})) {
    return BackupNeed::kRequired;
  }
  if (const BackupNeed need = GetKnownBackupNeed(request); need != BackupNeed::kNone) return need;
  // An earlier leader may have committed `request`, and failed before its backup.
  const bool has_unknown_requests = !saved_keys_ && has_earlier_requests_;
  return has_unknown_requests && request.has_request_id() && !ListCreatedTargets(request).empty()
             ? BackupNeed::kPreferred
             : BackupNeed::kNone;
}

}  // namespace petal
