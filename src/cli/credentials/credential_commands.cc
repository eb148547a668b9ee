#include "cli/credentials/credential_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/admin/admin_call.h"
#include "cli/admin/admin_command.h"
#include "cli/credentials/authority.h"
#include "cli/usage_error.h"
#include "metadata/commands/commands.h"
#include "protocol/authorization.h"
#include "runtime/tls/tls_context.h"

namespace petal {
namespace {

struct IssueOptions {
  std::string role;
  std::string name;
  std::string output_path;
  std::vector<std::string> hosts;
};

StatusOr<Authority> OpenAuthority(const GlobalOptions& global) {
  return Authority::Open(std::filesystem::path(global.config_path).parent_path());
}

Json DescribeCredential(const Identity& identity) {
  return {
      {"serial", FormatSerial(identity.serial)}, {"role", identity.role}, {"name", identity.name}};
}

Status IssueCredential(const GlobalOptions& global, const IssueOptions& options) {
  PETAL_RETURN_IF_ERROR(MarkUsageError(ValidateName("credential", options.name)));
  PETAL_ASSIGN_OR_RETURN(const Authority authority, OpenAuthority(global));
  if (std::filesystem::exists(options.output_path)) {
    return absl::AlreadyExistsError(options.output_path + " already exists; use another --output");
  }
  PETAL_ASSIGN_OR_RETURN(
      const Identity identity,
      authority.IssueToPath(options.role, options.name, options.output_path, options.hosts));
  PrintResult(global.json, DescribeCredential(identity),
              fmt::format("Wrote the {} credential {} with serial {} to {}.\n", identity.role,
                          identity.name, FormatSerial(identity.serial), options.output_path));
  return absl::OkStatus();
}

Status ListCredentials(const GlobalOptions& global) {
  PETAL_ASSIGN_OR_RETURN(const Authority authority, OpenAuthority(global));
  PETAL_ASSIGN_OR_RETURN(const std::vector<Identity> identities, authority.ListIssued());
  pb::AdminRequest request;
  request.mutable_list_revocations();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
  Json document = Json::array();
  Table table = {{"SERIAL", "ROLE", "NAME", "STATE"}};
  for (const Identity& identity : identities) {
    const bool is_revoked = std::ranges::count(response.revoked_serials(), identity.serial) != 0;
    const std::string state = is_revoked ? "revoked" : "valid";
    document.emplace_back(DescribeCredential(identity))["state"] = state;
    table.push_back({FormatSerial(identity.serial), identity.role, identity.name, state});
  }
  PrintResult(global.json, document, FormatTable(table));
  return absl::OkStatus();
}

// Returns the credential with the serial `selector`, or else all with that name and one role.
StatusOr<std::vector<Identity>> SelectCredentials(const Authority& authority,
                                                  const std::string& selector,
                                                  const std::string& role) {
  PETAL_ASSIGN_OR_RETURN(std::vector<Identity> identities, authority.ListIssued());
  std::erase_if(identities, [&](const Identity& identity) {
    return (FormatSerial(identity.serial) != selector && identity.name != selector) ||
           (!role.empty() && identity.role != role);
  });
  if (identities.empty()) {
    return absl::NotFoundError(fmt::format(
        "no credential has the serial or name {:?}; see `petal credential list`", selector));
  }
  for (const Identity& identity : identities) {
    if (identity.role == identities[0].role) continue;
    return MakeUsageError(
        fmt::format("{} names both {} and {} credentials; add --role, or give a serial", selector,
                    identities[0].role, identity.role));
  }
  return identities;
}

Status RevokeCredentials(const GlobalOptions& global, const std::string& selector,
                         const std::string& role, bool force) {
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  PETAL_ASSIGN_OR_RETURN(const Authority authority, OpenAuthority(global));
  PETAL_ASSIGN_OR_RETURN(const auto identities, SelectCredentials(authority, selector, role));
  pb::AdminRequest request;
  request.mutable_revoke_credentials()->set_force(force);
  Json document = Json::array();
  std::string text;
  for (const Identity& identity : identities) {
    if (identity.serial == cluster.tls->GetCredential().GetIdentity().serial) {
      return absl::FailedPreconditionError(
          "this command uses that credential; issue another admin credential, and give it with "
          "--credential");
    }
    request.mutable_revoke_credentials()->add_serials(identity.serial);
    if (identity.role == GetRoleName(pb::ROLE_STORAGE)) {
      request.mutable_revoke_credentials()->add_server_names(identity.name);
    }
    document.push_back(DescribeCredential(identity));
    text += fmt::format("Revoked the {} credential {} with serial {}.\n", identity.role,
                        identity.name, FormatSerial(identity.serial));
  }
  // At a repetition, `selector` can also name a newer credential.
  AssignIdempotencyKey(global, request, fmt::format("revoke {:?} {:?} {}", selector, role, force));
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  if (*global.is_repetition) {
    PrintRepetition(global);
  } else {
    PrintResult(global.json, document, text);
  }
  return absl::OkStatus();
}

}  // namespace

void AddCredentialCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.GetRoot().add_subcommand(
      "credential", "Issue and revoke the credentials of nodes and users");
  const CLI::IsMember is_role({GetRoleName(pb::ROLE_METADATA), GetRoleName(pb::ROLE_STORAGE),
                               GetRoleName(pb::ROLE_GATEWAY), GetRoleName(pb::ROLE_ADMIN),
                               std::string(kProvisionerRole), std::string(kViewerRole),
                               std::string(kNbdClientRole)});

  const auto options = std::make_shared<IssueOptions>();
  CLI::App& issue = *group.add_subcommand("issue", "Create a credential; the cluster need not run");
  issue.add_option("ROLE", options->role, "What the holder may do")->required()->check(is_role);
  issue.add_option("NAME", options->name, "The node's name; for nbd-client, the gateway's")
      ->required();
  issue
      .add_option("-o,--output", options->output_path, "The new file; for nbd-client, a directory")
      ->type_name("PATH")
      ->required();
  issue
      .add_option("--host", options->hosts,
                  "A name or IP address at which NBD clients reach a gateway")
      ->allow_extra_args(false);
  command_line.SetAction(
      issue, [options](const GlobalOptions& global) { return IssueCredential(global, *options); });

  command_line.SetAction(*group.add_subcommand("list", "List the issued credentials"),
                         ListCredentials);

  const auto selector = std::make_shared<std::string>();
  const auto role = std::make_shared<std::string>();
  CLI::App& revoke =
      *group.add_subcommand("revoke", "Refuse a credential permanently, and close its connections");
  revoke.add_option("CREDENTIAL", *selector, "A serial, or a name for all its credentials")
      ->required();
  revoke.add_option("--role", *role, "Only the credentials with this role")->check(is_role);
  const auto force = std::make_shared<bool>();
  revoke.add_flag("--force", *force, "Even if its server holds the only available copy of data");
  command_line.SetAction(revoke, [selector, role, force](const GlobalOptions& global) {
    return RevokeCredentials(global, *selector, *role, *force);
  });
}

}  // namespace petal
