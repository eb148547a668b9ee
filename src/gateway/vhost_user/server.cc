#include "gateway/vhost_user/server.h"

#include <spdlog/spdlog.h>

namespace petal::vhost_user {

Server::Server(UringLoop& loop) : loop_(loop) {}

Server::~Server() = default;

void Server::AddConnection(FileDescriptor socket, const std::shared_ptr<Disk>& disk) {
  RemoveFinishedConnections();
  size_t open_count = 0;
  size_t closed_count = 0;
  for (auto [entry, end] = connections_.equal_range(disk->GetName()); entry != end; ++entry) {
    ++(entry->second->IsOpen() ? open_count : closed_count);
  }
  if (closed_count >= kMaxClosedConnectionsPerDisk) {
    return spdlog::warn("disk {} refuses vhost-user connections while {} closed ones have requests",
                        disk->GetName(), closed_count);
  }
  if (open_count >= kMaxConnectionsPerDisk) {
    return spdlog::warn("disk {} has its limit of {} vhost-user connections: close one of them",
                        disk->GetName(), kMaxConnectionsPerDisk);
  }
  connections_.emplace(disk->GetName(),
                       std::make_unique<Connection>(loop_, std::move(socket), disk, buffers_));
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
  return absl::OkStatus();
}

void Server::ReportSizes() {
  for (const auto& [name, connection] : connections_) connection->ReportSize();
}

void Server::RemoveFinishedConnections() {
  std::erase_if(connections_, [](const auto& entry) { return entry.second->IsFinished(); });
}

}  // namespace petal::vhost_user
