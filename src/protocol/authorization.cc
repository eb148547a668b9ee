#include "protocol/authorization.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {
namespace {

bool IsAllowed(const std::string& role, pb::AdminRequest::ActionCase action) {
  if (role == GetRoleName(pb::ROLE_ADMIN)) return true;
  switch (action) {
    case pb::AdminRequest::kGetStatus:
    case pb::AdminRequest::kListDisks:
    case pb::AdminRequest::kShowDisk:
    case pb::AdminRequest::kListServers:
    case pb::AdminRequest::kListEvents:
    case pb::AdminRequest::kMeasureLoad:
      return true;
    case pb::AdminRequest::kCreateDisk:
    case pb::AdminRequest::kResizeDisk:
    case pb::AdminRequest::kLimitDisk:
    case pb::AdminRequest::kSetDisk:
    case pb::AdminRequest::kFlattenDisk:
    case pb::AdminRequest::kRenameDisk:
    case pb::AdminRequest::kPublishDisk:
    case pb::AdminRequest::kDeleteDisk:
    case pb::AdminRequest::kAttachDisk:
    case pb::AdminRequest::kDetachDisk:
    case pb::AdminRequest::kDetachUnusedDisk:
    case pb::AdminRequest::kCreateSnapshot:
    case pb::AdminRequest::kCancelSnapshot:
    case pb::AdminRequest::kDeleteSnapshot:
    case pb::AdminRequest::kCreateSnapshotGroup:
    case pb::AdminRequest::kBeginRestore:
    case pb::AdminRequest::kFinishRestore:
    case pb::AdminRequest::kSetSnapshotDigest:
      return role == kProvisionerRole;
    default:
      return false;
  }
}

}  // namespace

bool IsTemporaryGatewayName(std::string_view name) {
  constexpr size_t kIdLength = 8;
  constexpr std::string_view kPrefixes[] = {"import-", "export-", "rollback-", "flatten-"};
  return std::ranges::any_of(kPrefixes, [&](std::string_view prefix) {
    return name.starts_with(prefix) && name.size() == prefix.size() + kIdLength;
  });
}

std::string GetRoleName(pb::Role role) {
  switch (role) {
    case pb::ROLE_METADATA:
      return "metadata";
    case pb::ROLE_STORAGE:
      return "storage";
    case pb::ROLE_GATEWAY:
      return "gateway";
    case pb::ROLE_ADMIN:
      return "admin";
    default:
      return "unknown";
  }
}

std::string FormatSerial(uint64_t serial) { return fmt::format("{:016x}", serial); }

Status CheckMayActAs(const Identity& credential, pb::Role role, const std::string& name) {
  const bool has_role = credential.role == GetRoleName(role);
  const bool is_admin = credential.role == GetRoleName(pb::ROLE_ADMIN);
  const bool is_provisioner = credential.role == kProvisionerRole;
  // A metadata server's name is its address, and the command line has no name of its own.
  const bool is_named = role == pb::ROLE_STORAGE || role == pb::ROLE_GATEWAY;
  const bool is_unnamed = role == pb::ROLE_METADATA || role == pb::ROLE_ADMIN;
  if ((has_role && (is_unnamed || (is_named && credential.name == name))) ||
      (role == pb::ROLE_ADMIN && (is_provisioner || credential.role == kViewerRole)) ||
      (role == pb::ROLE_GATEWAY &&
       (is_admin || (is_provisioner && IsTemporaryGatewayName(name))))) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError(fmt::format(
      "the {} credential {:?} cannot act as {}{}; create one with `petal credential issue`",
      credential.role, credential.name, GetRoleName(role),
      is_named ? fmt::format(" {:?}", name) : ""));
}

Status CheckMayRequest(const Identity& credential, const pb::AdminRequest& request) {
  if (IsAllowed(credential.role, request.action_case())) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format(
      "the {} credential {:?} does not allow this command", credential.role, credential.name));
}

Status CheckMayRelay(const Identity& relay, pb::Role first_role, pb::Role second_role) {
  const bool is_data_path = (first_role == pb::ROLE_GATEWAY && second_role == pb::ROLE_STORAGE) ||
                            (first_role == pb::ROLE_STORAGE && second_role == pb::ROLE_GATEWAY);
  if (relay.role == GetRoleName(pb::ROLE_METADATA) ||
      (relay.role == GetRoleName(pb::ROLE_STORAGE) && is_data_path)) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError(
      fmt::format("the {} credential {:?} cannot relay between the roles {} and {}", relay.role,
                  relay.name, GetRoleName(first_role), GetRoleName(second_role)));
}

}  // namespace petal
