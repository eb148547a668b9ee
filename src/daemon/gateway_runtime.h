#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/routing/server_address_cache.h"
#include "runtime/files.h"

namespace petal {

// A gateway's exclusive claim to its runtime directory.
struct InstanceLock {
  // Must stay open until the gateway can no longer answer a request.
  FileDescriptor file;
  // The latest holders of the same lock since the kernel booted, oldest first: the last 16, and
  // the last registered one.
  std::vector<uint64_t> exited_instance_ids;
};

// Locks the file "instances" in `runtime_directory`, and adds `instance_id` to it.
StatusOr<InstanceLock> LockGatewayInstance(const std::filesystem::path& runtime_directory,
                                           uint64_t instance_id);

// Records in that file that a leader has registered `instance_id`, which holds the lock.
Status MarkInstanceRegistered(const std::filesystem::path& runtime_directory, uint64_t instance_id);

// Returns `name` in `runtime_directory`, an absolute path. If that is too long for a unix
// socket, returns a path derived from it in a private directory under /tmp.
StatusOr<std::filesystem::path> ChooseSocketPath(const std::filesystem::path& runtime_directory,
                                                 const std::string& name = "nbd.sock");

// Returns the directory for the attachments' sockets: "PATH.d" if `nbd_address` is "unix:PATH", and
// otherwise "sockets" in `runtime_directory`. Shortens it as ChooseSocketPath does.
StatusOr<std::filesystem::path> ChooseSocketDirectory(
    const std::filesystem::path& runtime_directory, const std::string& nbd_address);

// Returns a directory that other users can traverse, if `socket_directory` is below a private one,
// as in a local cluster. Otherwise returns an empty path.
StatusOr<std::filesystem::path> ChooseLinkDirectory(const std::filesystem::path& socket_directory);

// Returns a cache that is kept in `directory`. An error of its file only leaves it empty or old.
std::shared_ptr<ServerAddressCache> OpenServerAddressCache(const std::filesystem::path& directory);

}  // namespace petal
