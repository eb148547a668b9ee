#include "gateway/client_records.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "gateway/connected_client.h"
#include "gateway/nbd/proxy_registry.h"
#include "runtime/files.h"

namespace petal {
namespace {

std::vector<std::filesystem::path> ListDirectory(const std::filesystem::path& directory) {
  std::error_code error;
  return {std::filesystem::directory_iterator(directory, error), {}};
}

// A reboot ends every process, so nothing is synced.
Status WriteRecord(const std::filesystem::path& path, const std::string& start_time) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC));
  return WriteAll(file, path, start_time);
}

}  // namespace

std::filesystem::path ClientRecords::GetPath(const std::string& attachment,
                                             const pb::ConnectedClient& client) const {
  return directory_ / attachment / absl::BytesToHexString(client.SerializeAsString());
}

void ClientRecords::AddClient(const std::string& attachment,
                              const pb::ConnectedClient& client) const {
  const StatusOr<ProcessInfo> process = InspectProcess(client.pid());
  // A TCP connection that has been reset has no host.
  if (process.ok() ? !process->IsQemu() : !client.has_host() && !client.has_uid()) return;
  const Status status =
      WriteRecord(GetPath(attachment, client), process.ok() ? process->start_time : "");
  if (!status.ok()) spdlog::warn("{}", GetMessage(status));
}

void ClientRecords::RemoveClient(const std::string& attachment,
                                 const pb::ConnectedClient& client) const {
  unlink(GetPath(attachment, client).c_str());
}

std::vector<pb::ConnectedClient> ClientRecords::ListClients(const std::string& attachment) const {
  std::vector<pb::ConnectedClient> clients;
  for (const std::filesystem::path& path : ListDirectory(directory_ / attachment)) {
    pb::ConnectedClient client;
    if (path != GetProxyDirectory(attachment) &&
        client.ParseFromString(absl::HexStringToBytes(path.filename().string())) &&
        !HasProcessExited(client.pid(), ReadFile(path).value_or("")))
      clients.push_back(std::move(client));
  }
  return clients;
}

bool ClientRecords::RemoveAttachment(const std::string& attachment) const {
  ProxyRegistry proxies(GetProxyDirectory(attachment), /*disk=*/{});
  if (!proxies.LoadRecords().ok()) return false;
  proxies.RemoveExitedProcesses();
  if (!proxies.IsEmpty()) return false;
  std::error_code error;
  std::filesystem::remove_all(directory_ / attachment, error);
  return true;
}

std::vector<std::string> ClientRecords::ListAttachments() const {
  std::vector<std::string> attachments;
  for (const std::filesystem::path& path : ListDirectory(directory_))
    attachments.push_back(path.filename());
  return attachments;
}

}  // namespace petal
