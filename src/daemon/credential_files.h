#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "protocol/cluster_options.h"
#include "protocol/messages.pb.h"
#include "runtime/tls/credential.h"

namespace petal {

inline constexpr const char* kAdminCredentialFile = "admin.pem";

// Returns the path of the node's configuration file, with the extension ".pem".
std::filesystem::path GetNodeCredentialPath(std::filesystem::path node_config_path);

// Refuses a file that every user can read. `remedy` ends the message about a missing file.
StatusOr<Credential> ReadCredentialFile(const std::filesystem::path& path,
                                        const std::string& remedy);

// Reads a petal.toml and a credential: if `credential_path` is empty, the admin.pem beside it.
StatusOr<ClusterOptions> LoadClusterWithCredential(const std::filesystem::path& config_path,
                                                   std::filesystem::path credential_path = {});

// Fails if other nodes would refuse this process in `role` under `name`.
Status CheckOwnCredential(const ClusterOptions& cluster, pb::Role role, const std::string& name);

}  // namespace petal
