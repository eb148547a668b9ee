#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "runtime/tls/credential.h"

namespace petal {

// A cluster's certificate authority: the files authority.pem and issued-credentials in one
// directory. No daemon needs them.
class Authority {
 public:
  // Fails if `directory` has one of the files that Create writes.
  static Status CheckAbsent(const std::filesystem::path& directory);
  // Also issues admin.pem.
  static StatusOr<Authority> Create(const std::filesystem::path& directory);
  static StatusOr<Authority> Open(const std::filesystem::path& directory);
  // Removes the files that Create writes.
  static void Remove(const std::filesystem::path& directory);

  // Records a new credential, and writes it to the file `path`. For an NBD client, `path` becomes a
  // directory in the layout that QEMU and libnbd expect.
  StatusOr<Identity> IssueToPath(const std::string& role, const std::string& name,
                                 const std::filesystem::path& path,
                                 const std::vector<std::string>& hosts = {}) const;

  // Oldest first.
  StatusOr<std::vector<Identity>> ListIssued() const;

 private:
  Authority(std::filesystem::path directory, Credential credential)
      : directory_(std::move(directory)), credential_(std::move(credential)) {}

  Status RecordIssued(const Identity& identity) const;

  std::filesystem::path directory_;
  Credential credential_;
};

}  // namespace petal
