#include "gateway/endpoint_set.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/connected_client.h"
#include "gateway/nbd/nbd_uri.h"
#include "gateway/saved_gateway.pb.h"
#include "runtime/uring/socket.h"
#include "runtime/uring/uring_listener.h"
#include "runtime/uring/uring_stream.h"

namespace petal {
namespace {

constexpr Duration kListenRetryInterval = 1s;

bool UsesVhostUser(const pb::Attachment& attachment) {
  return attachment.protocol() == pb::Attachment::VHOST_USER;
}

}  // namespace

// It is also the directory of the NBD connections to its own socket, which may outlive the
// attachment.
struct EndpointSet::Endpoint final : DiskDirectory, std::enable_shared_from_this<Endpoint> {
  std::shared_ptr<Disk> FindDisk(const std::string& name) override {
    return AdmitsClients() && (name.empty() || name == disk->GetName()) ? disk : nullptr;
  }

  bool AdmitsClients() const {
    return disk != nullptr && !NeedsProxyRecords() &&
           !client->GetHeldNames().contains(disk->GetName());
  }

  // Without the records, no client may write: a proxy's abandoned write would be admitted, and
  // another client's write would not be recorded.
  bool NeedsProxyRecords() const { return proxies == nullptr && !disk->IsReadOnly(); }

  std::vector<std::string> ListDisks() const override {
    if (disk == nullptr) return {};
    return {disk->GetName()};
  }

  std::string GetQualifiedName() const {
    return fmt::format("{}{}{:016x}", disk->GetName(), kIdSeparator, attachment.id());
  }

  void Close() {
    listener.reset();
    disk.reset();
  }

  pb::Attachment attachment;
  const Client* client = nullptr;
  // Null after Close.
  std::shared_ptr<Disk> disk;
  // Null for a snapshot, and until LoadProxyRecords succeeds.
  std::shared_ptr<ProxyRegistry> proxies;
  std::unique_ptr<Listener> listener;
  // Owned by `listener`.
  int listener_descriptor = -1;
  Status listen_status;
};

EndpointSet::EndpointSet(UringLoop& loop, SocketDirectory& sockets, NbdServer& nbd_server,
                         std::string nbd_address, bool uses_tls,
                         std::filesystem::path client_directory)
    : loop_(loop),
      sockets_(sockets),
      nbd_server_(nbd_server),
      nbd_address_(std::move(nbd_address)),
      uses_tls_(uses_tls),
      client_records_(std::move(client_directory)) {
  nbd_server_.SetClientCallback(std::bind_front(&EndpointSet::RecordClient, this));
  nbd_server_.SetProxyRegistryCallback([this](const std::string& disk_name) {
    const auto entry = endpoints_.find(disk_name);
    return entry == endpoints_.end() ? nullptr : entry->second->proxies;
  });
  vhost_user_server_.SetClientCallback(std::bind_front(&EndpointSet::RecordClient, this));
}

EndpointSet::~EndpointSet() {
  nbd_server_.SetClientCallback(nullptr);
  nbd_server_.SetProxyRegistryCallback(nullptr);
}

std::optional<Client::ServingProblem> EndpointSet::CheckServing(const std::string& disk_name) {
  if (const Status status = vhost_user_server_.CheckServing(disk_name); !status.ok())
    return Client::ServingProblem{ProblemKind::kVmDeviceStopped, std::string(GetMessage(status))};
  const auto entry = endpoints_.find(disk_name);
  if (entry == endpoints_.end() || entry->second->proxies == nullptr) return std::nullopt;
  ProxyRegistry& proxies = *entry->second->proxies;
  proxies.UpdateRecords();
  const Status status = proxies.CheckRefusals();
  if (status.ok()) return std::nullopt;
  return Client::ServingProblem{ProblemKind::kProxyWritesRefused, std::string(GetMessage(status))};
}

std::vector<pb::ConnectedClient> EndpointSet::ListConnectedClients(const Endpoint& endpoint) const {
  const std::string& disk_name = endpoint.disk->GetName();
  std::vector<pb::ConnectedClient> clients;
  for (const FileDescriptor* socket : UsesVhostUser(endpoint.attachment)
                                          ? vhost_user_server_.ListSockets(disk_name)
                                          : nbd_server_.ListSockets(disk_name)) {
    if (!IsDisconnected(*socket)) clients.push_back(DescribeClient(*socket));
  }
  return clients;
}

void EndpointSet::RecordClient(const std::string& disk_name, const pb::ConnectedClient& client,
                               bool is_connected) {
  const auto entry = endpoints_.find(disk_name);
  if (entry == endpoints_.end()) return;
  const std::string attachment = entry->second->GetQualifiedName();
  if (is_connected) return client_records_.AddClient(attachment, client);
  const auto is_same_client = [&](const pb::ConnectedClient& other) {
    return other.pid() == client.pid() && other.uid() == client.uid() &&
           other.host() == client.host();
  };
  if (std::ranges::none_of(ListConnectedClients(*entry->second), is_same_client))
    client_records_.RemoveClient(attachment, client);
}

std::vector<pb::ConnectedClient> EndpointSet::ListRecordedClients(
    const std::string& disk_name) const {
  return client_records_.ListClients(endpoints_.at(disk_name)->GetQualifiedName());
}

void EndpointSet::ResumeRestoredRequests() {
  vhost_user_server_.ResumeRestoredRequests();
  // A predecessor of handover format 1 has written no records.
  for (const auto& [name, endpoint] : endpoints_) {
    for (const pb::ConnectedClient& client : ListConnectedClients(*endpoint))
      RecordClient(name, client, /*is_connected=*/true);
  }
}

void EndpointSet::Update(Client& client) {
  const size_t removed_count = std::erase_if(endpoints_, [&](const auto& entry) {
    Endpoint& endpoint = *entry.second;
    if (client.FindDisk(entry.first) == endpoint.disk) return false;
    if (HasOwnSocket(endpoint.attachment)) sockets_.RemoveSocket(endpoint.attachment);
    ended_attachments_.insert(endpoint.GetQualifiedName());
    endpoint.Close();
    vhost_user_server_.CloseConnections(entry.first);
    return true;
  });
  if (removed_count != 0) {
    std::erase_if(ended_attachments_, [this](const std::string& attachment) {
      return client_records_.RemoveAttachment(attachment);
    });
  }
  AddEndpoints(client);
  OpenSockets();
  vhost_user_server_.ReportSizes();
  CloseResizedConnections(client);
}

void EndpointSet::CloseResizedConnections(const Client& client) {
  for (const auto& [name, endpoint] : endpoints_) {
    const uint64_t size = client.GetAttachment(name).reconnect_size_bytes();
    if (size <= endpoint->attachment.reconnect_size_bytes() || UsesVhostUser(endpoint->attachment))
      continue;
    endpoint->attachment.set_reconnect_size_bytes(size);
    spdlog::info("closing the NBD connections to disk {}: it has grown to {} bytes", name, size);
    nbd_server_.CloseConnections(name);
  }
}

void EndpointSet::AddEndpoints(Client& client) {
  for (const std::string& name : client.ListDisks()) {
    std::shared_ptr<Endpoint>& endpoint = endpoints_[name];
    if (endpoint != nullptr) continue;
    endpoint = std::make_shared<Endpoint>();
    endpoint->attachment = client.GetAttachment(name);
    endpoint->client = &client;
    endpoint->disk = client.FindDisk(name);
    ended_attachments_.erase(endpoint->GetQualifiedName());
  }
}

Status EndpointSet::LoadProxyRecords(Endpoint& endpoint) {
  if (!endpoint.NeedsProxyRecords()) return absl::OkStatus();
  auto proxies = std::make_shared<ProxyRegistry>(
      client_records_.GetProxyDirectory(endpoint.GetQualifiedName()), endpoint.disk);
  PETAL_RETURN_IF_ERROR(proxies->LoadRecords());
  endpoint.proxies = std::move(proxies);
  return absl::OkStatus();
}

void EndpointSet::SaveState(SavedFiles& files, pb::SavedGateway& saved) const {
  for (const auto& [name, endpoint] : endpoints_) {
    if (endpoint->listener == nullptr) continue;
    (*saved.mutable_endpoint_listener_files())[name] = files.AddFile(endpoint->listener_descriptor);
  }
  vhost_user_server_.SaveConnections(files, saved);
}

Status EndpointSet::RestoreState(const pb::SavedGateway& saved, ReceivedFiles& files,
                                 Client& client) {
  AddEndpoints(client);
  for (const auto& [name, endpoint] : endpoints_) {
    PETAL_RETURN_IF_ERROR(LoadProxyRecords(*endpoint));
  }
  for (const auto& [name, file] : saved.endpoint_listener_files()) {
    PETAL_RETURN_IF_ERROR(AcceptConnections(*endpoints_.at(name), files.TakeFile(file)));
  }
  for (const pb::SavedVhostUserConnection& connection : saved.vhost_user_connections()) {
    PETAL_RETURN_IF_ERROR(vhost_user_server_.RestoreConnection(
        connection, files, endpoints_.at(connection.disk_name())->disk));
  }
  return absl::OkStatus();
}

std::shared_ptr<DiskDirectory> EndpointSet::GetDirectory(const std::string& disk_name) const {
  return endpoints_.at(disk_name);
}

void EndpointSet::Stop() {
  for (const auto& [name, endpoint] : std::exchange(endpoints_, {})) {
    endpoint->Close();
    vhost_user_server_.CloseConnections(name);
  }
}

StatusOr<pb::Endpoint> EndpointSet::DescribeEndpoint(const std::string& disk_name) const {
  const Endpoint& endpoint = *endpoints_.at(disk_name);
  if (endpoint.attachment.id() == 0) {
    return absl::FailedPreconditionError(fmt::format(
        "the attachment of {} is from 0.3.0, and is not served; detach it first", disk_name));
  }
  if (!endpoint.listen_status.ok()) {
    return absl::FailedPreconditionError(
        fmt::format("{} is attached, but the gateway {}; correct that, or detach it", disk_name,
                    GetMessage(endpoint.listen_status)));
  }
  pb::Endpoint description;
  description.set_lists_clients(true);
  for (const pb::ConnectedClient& client : ListConnectedClients(endpoint))
    *description.add_clients() = client;
  if (HasOwnSocket(endpoint.attachment)) {
    description.set_address("unix:" + sockets_.GetSocketPath(endpoint.attachment).string());
    if (UsesVhostUser(endpoint.attachment)) return description;
    description.set_export_name(disk_name);
  } else {
    description.set_address(nbd_address_);
    description.set_export_name(endpoint.GetQualifiedName());
    description.set_uses_tls(uses_tls_);
  }
  PETAL_ASSIGN_OR_RETURN(const std::string uri_template,
                         MakeNbdUriTemplate(description.address(), description.uses_tls()));
  description.set_uri(absl::StrReplaceAll(uri_template, {{"{}", description.export_name()}}));
  return description;
}

std::shared_ptr<Disk> EndpointSet::FindSharedExport(const std::string& export_name) const {
  const auto entry = endpoints_.find(export_name.substr(0, export_name.find(kIdSeparator)));
  if (entry == endpoints_.end() || HasOwnSocket(entry->second->attachment)) return nullptr;
  // Without an ID, the client could be that of an earlier attachment of the same name.
  if (entry->second->attachment.id() == 0 || !entry->second->AdmitsClients()) return nullptr;
  return entry->second->GetQualifiedName() == export_name ? entry->second->disk : nullptr;
}

std::vector<std::string> EndpointSet::ListQualifiedNames() const {
  std::vector<std::string> names;
  names.reserve(endpoints_.size());
  for (const auto& [name, endpoint] : endpoints_) names.push_back(endpoint->GetQualifiedName());
  std::ranges::sort(names);
  return names;
}

bool EndpointSet::HasOwnSocket(const pb::Attachment& attachment) const {
  return attachment.id() != 0 && (UsesVhostUser(attachment) || nbd_address_.starts_with("unix:"));
}

void EndpointSet::OpenSockets() {
  for (const auto& [name, endpoint] : endpoints_) {
    if (endpoint->listener != nullptr) continue;
    const Status old_status = std::exchange(endpoint->listen_status, OpenSocket(*endpoint));
    if (endpoint->listen_status.ok()) continue;
    if (old_status.ok()) {
      spdlog::error("{} has no socket: {}", name, GetMessage(endpoint->listen_status));
    }
    retry_timer_.StartIfIdle(kListenRetryInterval, [this] { OpenSockets(); });
  }
}

Status EndpointSet::OpenSocket(Endpoint& endpoint) {
  PETAL_RETURN_IF_ERROR(LoadProxyRecords(endpoint));
  if (!HasOwnSocket(endpoint.attachment)) return absl::OkStatus();
  PETAL_ASSIGN_OR_RETURN(FileDescriptor socket, sockets_.Listen(endpoint.attachment));
  return AcceptConnections(endpoint, std::move(socket));
}

Status EndpointSet::AcceptConnections(Endpoint& endpoint, FileDescriptor socket) {
  endpoint.listener_descriptor = socket.Get();
  const auto on_accept = [this, &endpoint](FileDescriptor connection) {
    if (UsesVhostUser(endpoint.attachment)) {
      if (!endpoint.AdmitsClients()) return;
      return vhost_user_server_.AddConnection(std::move(connection), endpoint.disk);
    }
    nbd_server_.AddConnection(std::make_unique<UringStream>(loop_, std::move(connection)),
                              /*handover=*/nullptr, endpoint.shared_from_this());
  };
  PETAL_ASSIGN_OR_RETURN(endpoint.listener,
                         StartAccepting(loop_, std::move(socket),
                                        "the socket of " + endpoint.disk->GetName(), on_accept));
  return absl::OkStatus();
}

}  // namespace petal
