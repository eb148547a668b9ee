#include "protocol/authorization.h"

#include <fmt/format.h>

namespace petal {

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
  // A metadata server's name is its address, and the command line has no name of its own.
  const bool is_named = role == pb::ROLE_STORAGE || role == pb::ROLE_GATEWAY;
  const bool is_unnamed = role == pb::ROLE_METADATA || role == pb::ROLE_ADMIN;
  if ((has_role && (is_unnamed || (is_named && credential.name == name))) ||
      (is_admin && role == pb::ROLE_GATEWAY)) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError(fmt::format(
      "the {} credential {:?} cannot act as {}{}; create one with `petal credential issue`",
      credential.role, credential.name, GetRoleName(role),
      is_named ? fmt::format(" {:?}", name) : ""));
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
