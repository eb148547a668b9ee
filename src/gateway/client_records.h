#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "protocol/map.pb.h"

namespace petal {

// Remembers the clients that have not closed their connections themselves. QEMU reconnects only at
// its next request, so such a client may still use the disk. The records are files, and outlive the
// process. An attachment is named as in EndpointSet::ListQualifiedNames.
class ClientRecords {
 public:
  explicit ClientRecords(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Ignores a process that is known not to be QEMU.
  void AddClient(const std::string& attachment, const pb::ConnectedClient& client) const;
  void RemoveClient(const std::string& attachment, const pb::ConnectedClient& client) const;
  // Omits the processes that have exited.
  std::vector<pb::ConnectedClient> ListClients(const std::string& attachment) const;

  // For the attachment's ProxyRegistry. RemoveAttachment removes it too.
  std::filesystem::path GetProxyDirectory(const std::string& attachment) const {
    return directory_ / attachment / "proxies";
  }

  // Returns false, and keeps the attachment's files, while a process with a ProxyRecord runs, or
  // the records cannot be read. The attachment can return, as when another gateway process has had
  // this one's name for a while.
  bool RemoveAttachment(const std::string& attachment) const;
  std::vector<std::string> ListAttachments() const;

 private:
  std::filesystem::path GetPath(const std::string& attachment,
                                const pb::ConnectedClient& client) const;

  const std::filesystem::path directory_;
};

}  // namespace petal
