#include "daemon/credential_files.h"

#include <fmt/format.h>

#include "daemon/config.h"
#include "protocol/authorization.h"
#include "runtime/files.h"
#include "runtime/tls/tls_context.h"

namespace petal {

std::filesystem::path GetNodeCredentialPath(std::filesystem::path node_config_path) {
  return node_config_path.replace_extension(".pem");
}

StatusOr<Credential> ReadCredentialFile(const std::filesystem::path& path,
                                        const std::string& remedy) {
  const StatusOr<std::string> text = ReadFile(path);
  if (!text.ok()) return Status(text.status().code(), GetMessage(text.status()) + "; " + remedy);
  using std::filesystem::perms;
  if ((std::filesystem::status(path).permissions() & perms::others_read) != perms::none) {
    return absl::PermissionDeniedError(fmt::format(
        "every user can read the private key in {0}; run `chmod 600 {0}`", path.string()));
  }
  StatusOr<Credential> credential = Credential::ParsePem(*text);
  if (credential.ok()) return credential;
  return absl::InvalidArgumentError(
      fmt::format("{}: {}; {}", path.string(), GetMessage(credential.status()), remedy));
}

StatusOr<ClusterOptions> LoadClusterWithCredential(const std::filesystem::path& config_path,
                                                   std::filesystem::path credential_path) {
  PETAL_ASSIGN_OR_RETURN(ClusterOptions cluster, LoadClusterConfig(config_path));
  if (credential_path.empty()) credential_path = config_path.parent_path() / kAdminCredentialFile;
  PETAL_ASSIGN_OR_RETURN(
      Credential credential,
      ReadCredentialFile(
          credential_path,
          "create a credential with `petal credential issue`, or name one with --credential"));
  PETAL_ASSIGN_OR_RETURN(cluster.tls, TlsContext::Create(std::move(credential)));
  return cluster;
}

Status CheckOwnCredential(const ClusterOptions& cluster, pb::Role role, const std::string& name) {
  return CheckMayActAs(cluster.tls->GetCredential().GetIdentity(), role, name);
}

}  // namespace petal
