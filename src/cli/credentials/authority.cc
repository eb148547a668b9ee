#include "cli/credentials/authority.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <sstream>

#include "daemon/credential_files.h"
#include "protocol/authorization.h"
#include "runtime/files.h"

namespace petal {
namespace {

constexpr const char* kAuthorityFile = "authority.pem";
// One line "SERIAL ROLE NAME" for each credential.
constexpr const char* kIssuedFile = "issued-credentials";
constexpr std::array kCreatedFiles = {kAuthorityFile, kIssuedFile, kAdminCredentialFile};

Status WriteNbdClientDirectory(const std::filesystem::path& path, const Credential& credential) {
  PETAL_RETURN_IF_ERROR(CreateDirectories(path));
  PETAL_RETURN_IF_ERROR(WriteFile(path / "ca-cert.pem", credential.FormatAuthorityPem()));
  PETAL_RETURN_IF_ERROR(WriteFile(path / "client-cert.pem", credential.FormatCertificatePem()));
  return WriteFile(path / "client-key.pem", credential.FormatKeyPem());
}

}  // namespace

Status Authority::CheckAbsent(const std::filesystem::path& directory) {
  for (const char* file : kCreatedFiles) {
    if (!std::filesystem::exists(directory / file)) continue;
    return absl::AlreadyExistsError(
        fmt::format("{} already exists; use another --dir", (directory / file).string()));
  }
  return absl::OkStatus();
}

StatusOr<Authority> Authority::Create(const std::filesystem::path& directory) {
  PETAL_RETURN_IF_ERROR(CheckAbsent(directory));
  Authority authority(directory, Credential::CreateAuthority());
  PETAL_RETURN_IF_ERROR(WriteFile(directory / kAuthorityFile, authority.credential_.FormatPem()));
  const std::string role = GetRoleName(pb::ROLE_ADMIN);
  PETAL_RETURN_IF_ERROR(
      authority.IssueToPath(role, role, directory / kAdminCredentialFile).status());
  return authority;
}

StatusOr<Authority> Authority::Open(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kAuthorityFile;
  const std::string remedy =
      "give --config the petal.toml in the directory that `petal cluster init` created";
  PETAL_ASSIGN_OR_RETURN(Credential credential, ReadCredentialFile(path, remedy));
  if (credential.IsAuthority()) return Authority(directory, std::move(credential));
  return absl::InvalidArgumentError(
      fmt::format("{} is not a certificate authority; {}", path.string(), remedy));
}

void Authority::Remove(const std::filesystem::path& directory) {
  for (const char* file : kCreatedFiles) std::filesystem::remove(directory / file);
}

StatusOr<Identity> Authority::IssueToPath(const std::string& role, const std::string& name,
                                          const std::filesystem::path& path,
                                          const std::vector<std::string>& hosts) const {
  PETAL_ASSIGN_OR_RETURN(const Credential credential, credential_.Issue(role, name, hosts));
  // The record comes first, so that every credential that exists can be found and revoked.
  PETAL_RETURN_IF_ERROR(RecordIssued(credential.GetIdentity()));
  PETAL_RETURN_IF_ERROR(role == kNbdClientRole ? WriteNbdClientDirectory(path, credential)
                                               : WriteFile(path, credential.FormatPem()));
  return credential.GetIdentity();
}

Status Authority::RecordIssued(const Identity& identity) const {
  const std::filesystem::path path = directory_ / kIssuedFile;
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_WRONLY | O_CREAT | O_APPEND));
  PETAL_RETURN_IF_ERROR(WriteAll(
      file, path,
      fmt::format("{} {} {}\n", FormatSerial(identity.serial), identity.role, identity.name)));
  return SyncPath(path);
}

StatusOr<std::vector<Identity>> Authority::ListIssued() const {
  const std::filesystem::path path = directory_ / kIssuedFile;
  PETAL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  std::vector<Identity> identities;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    Identity& identity = identities.emplace_back();
    std::istringstream fields(line);
    if (fields >> std::hex >> identity.serial >> identity.role >> identity.name) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{}:{}: expected SERIAL ROLE NAME; correct the line", path.string(), identities.size()));
  }
  return identities;
}

}  // namespace petal
