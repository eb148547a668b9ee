#include "gateway/vhost_user/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "gateway/saved_gateway.pb.h"

namespace petal::vhost_user {
namespace {

// Exceeds the printed reconnection interval of 1 s, and the interval between heartbeats.
constexpr Duration kRefusalLifetime = 10s;

}  // namespace

Server::Server(UringLoop& loop) : loop_(loop) {}

Server::~Server() = default;

void Server::AddConnection(FileDescriptor socket, const std::shared_ptr<Disk>& disk) {
  RemoveFinishedConnections();
  const std::string& name = disk->GetName();
  if (const Status status = CheckConnectionLimits(name); !status.ok()) {
    return RecordRefusal(name, status);
  }
  const Connection& connection = CreateConnection(std::move(socket), disk);
  if (on_client_) on_client_(name, DescribeClient(connection.GetSocket()), /*is_connected=*/true);
}

Connection& Server::CreateConnection(FileDescriptor socket, const std::shared_ptr<Disk>& disk) {
  const std::string& name = disk->GetName();
  const auto on_error = [this, name, client = DescribeClient(socket)](const Status& status) {
    if (!absl::IsAborted(status)) return RecordRefusal(name, status);
    if (on_client_) on_client_(name, client, /*is_connected=*/false);
  };
  auto connection =
      std::make_unique<Connection>(loop_, std::move(socket), disk, buffers_, on_error);
  return *connections_.emplace(name, std::move(connection))->second;
}

void Server::SaveConnections(SavedFiles& files, pb::SavedGateway& saved) const {
  for (const auto& [name, connection] : connections_) {
    if (connection->IsOpen()) connection->SaveState(files, *saved.add_vhost_user_connections());
  }
}

Status Server::RestoreConnection(const pb::SavedVhostUserConnection& saved, ReceivedFiles& files,
                                 const std::shared_ptr<Disk>& disk) {
  Connection& connection = CreateConnection(files.TakeFile(saved.socket_file()), disk);
  Status status = connection.RestoreState(saved, files);
  if (!absl::IsInvalidArgument(status)) return status;
  // A front end that has truncated its memory must not prevent the handover of the others.
  RecordRefusal(disk->GetName(), status);
  connection.Close();
  return absl::OkStatus();
}

void Server::ResumeRestoredRequests() {
  for (const auto& [name, connection] : connections_) connection->ResumeRestoredRequests();
}

Status Server::CheckConnectionLimits(const std::string& disk_name) const {
  size_t open_count = 0;
  size_t closed_count = 0;
  for (auto [entry, end] = connections_.equal_range(disk_name); entry != end; ++entry) {
    ++(entry->second->IsOpen() ? open_count : closed_count);
  }
  if (closed_count >= kMaxClosedConnectionsPerDisk) {
    return absl::ResourceExhaustedError(
        fmt::format("{} closed connections still have requests", closed_count));
  }
  if (open_count >= kMaxConnectionsPerDisk) {
    return absl::ResourceExhaustedError(fmt::format(
        "the disk has its limit of {} connections; close one of them", kMaxConnectionsPerDisk));
  }
  return absl::OkStatus();
}

void Server::RecordRefusal(const std::string& disk_name, const Status& status) {
  spdlog::warn("closing a vhost-user connection to disk {}: {}", disk_name, GetMessage(status));
  std::erase_if(refusals_, [this](const auto& entry) { return !IsRecent(entry.second); });
  const bool is_repeated = refusals_.contains(disk_name);
  refusals_[disk_name] = {loop_.GetTime(), GetMessage(status), is_repeated};
}

bool Server::IsRecent(const Refusal& refusal) const {
  return loop_.GetTime() - refusal.time < kRefusalLifetime;
}

void Server::CloseConnections(const std::string& disk_name) {
  for (auto [entry, end] = connections_.equal_range(disk_name); entry != end; ++entry) {
    entry->second->Close();
  }
  RemoveFinishedConnections();
}

Status Server::CheckServing(const std::string& disk_name) const {
  for (auto [entry, end] = connections_.equal_range(disk_name); entry != end; ++entry) {
    PETAL_RETURN_IF_ERROR(entry->second->CheckServing());
  }
  const auto entry = refusals_.find(disk_name);
  if (entry != refusals_.end() && entry->second.is_repeated && IsRecent(entry->second)) {
    return absl::UnavailableError("the gateway keeps refusing its connection: " +
                                  entry->second.reason);
  }
  return absl::OkStatus();
}

std::vector<const FileDescriptor*> Server::ListSockets(const std::string& disk_name) const {
  std::vector<const FileDescriptor*> sockets;
  for (auto [entry, end] = connections_.equal_range(disk_name); entry != end; ++entry) {
    if (entry->second->IsOpen()) sockets.push_back(&entry->second->GetSocket());
  }
  return sockets;
}

void Server::ReportSizes() {
  for (const auto& [name, connection] : connections_) connection->ReportSize();
}

void Server::RemoveFinishedConnections() {
  std::erase_if(connections_, [](const auto& entry) { return entry.second->IsFinished(); });
}

}  // namespace petal::vhost_user
