#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/disk.h"
#include "gateway/connected_client.h"
#include "gateway/vhost_user/connection.h"
#include "runtime/buffer_pool.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_loop.h"

namespace petal::pb {
class SavedGateway;
}  // namespace petal::pb

namespace petal::vhost_user {

// Serves disks as vhost-user-blk devices, on the sockets that it is given.
//
// Disks use the server's buffers. Shut down in this order: close the connections of every disk,
// destroy the disks, destroy the server.
class Server {
 public:
  // A migration within one host needs two.
  static constexpr size_t kMaxConnectionsPerDisk = 4;
  // Those whose requests are still with the disk. They hold buffers, but no guest memory.
  static constexpr size_t kMaxClosedConnectionsPerDisk = 32;

  explicit Server(UringLoop& loop);
  ~Server();

  // It does not run for the start of a restored connection.
  void SetClientCallback(ClientCallback on_client) { on_client_ = std::move(on_client); }

  // Closes `socket` if the disk has too many connections.
  void AddConnection(FileDescriptor socket, const std::shared_ptr<Disk>& disk);

  void CloseConnections(const std::string& disk_name);

  // Returns the first error of Connection::CheckServing for this disk, or else the reason for which
  // its connections are being refused repeatedly.
  Status CheckServing(const std::string& disk_name) const;

  // Informs the guests whose disks have grown.
  void ReportSizes();

  // See Gateway::SaveState.
  void SaveConnections(SavedFiles& files, pb::SavedGateway& saved) const;
  Status RestoreConnection(const pb::SavedVhostUserConnection& saved, ReceivedFiles& files,
                           const std::shared_ptr<Disk>& disk);
  void ResumeRestoredRequests();

  // Returns the sockets of the disk's open connections.
  std::vector<const FileDescriptor*> ListSockets(const std::string& disk_name) const;

 private:
  // The last connection of a disk that the server refused or closed because of an error.
  struct Refusal {
    Time time;
    std::string reason;
    bool is_repeated = false;
  };

  Connection& CreateConnection(FileDescriptor socket, const std::shared_ptr<Disk>& disk);
  Status CheckConnectionLimits(const std::string& disk_name) const;
  void RecordRefusal(const std::string& disk_name, const Status& status);
  bool IsRecent(const Refusal& refusal) const;
  void RemoveFinishedConnections();

  UringLoop& loop_;
  ClientCallback on_client_;
  BufferPool buffers_{32 * kMiB};
  // Both are keyed by the disk's name.
  std::multimap<std::string, std::unique_ptr<Connection>> connections_;
  std::map<std::string, Refusal> refusals_;
};

}  // namespace petal::vhost_user
