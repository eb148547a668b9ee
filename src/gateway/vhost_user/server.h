#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/disk.h"
#include "gateway/vhost_user/connection.h"
#include "runtime/buffer_pool.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_loop.h"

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

  // Closes `socket` if the disk has too many connections.
  void AddConnection(FileDescriptor socket, const std::shared_ptr<Disk>& disk);

  void CloseConnections(const std::string& disk_name);

  // Returns the first error of Connection::CheckServing for this disk.
  Status CheckServing(const std::string& disk_name) const;

  // Informs the guests whose disks have grown.
  void ReportSizes();

 private:
  void RemoveFinishedConnections();

  UringLoop& loop_;
  BufferPool buffers_{16 * kMiB};
  // By disk name.
  std::multimap<std::string, std::unique_ptr<Connection>> connections_;
};

}  // namespace petal::vhost_user
