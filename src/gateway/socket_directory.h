#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "base/status.h"
#include "protocol/map.pb.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// The directory that holds one unix socket for each attachment of a gateway. Other users can
// traverse it but not list it. A socket file outlives the process, and is removed at the detach.
//
// Every method is thread-safe.
class SocketDirectory {
 public:
  // The bytes that a socket's path adds to the directory's.
  static constexpr size_t kSuffixLength = 17;

  // With `has_group_access`, the process's group may open the sockets of attachments without a uid.
  // Unless `link_directory` is empty, the other sockets are in it, and `path` has symbolic links to
  // them. Several gateways can share it.
  SocketDirectory(std::filesystem::path path, bool has_group_access,
                  std::filesystem::path link_directory = {})
      : path_(std::move(path)),
        link_directory_(std::move(link_directory)),
        has_group_access_(has_group_access) {}

  // Creates the directory, and listens again on the NBD sockets of the previous process. Their
  // clients then wait in the backlog until the gateway knows its attachments. A vhost-user socket
  // refuses connections until then: QEMU blocks while it waits for its first reply, and version 7.2
  // never uses the device again if that connection ends. Call it first, and only once no other
  // process uses the directory.
  Status Open();

  // Returns the listening socket of `attachment`, with its permissions set.
  StatusOr<FileDescriptor> Listen(const pb::Attachment& attachment);

  void RemoveSocket(const pb::Attachment& attachment) const;

  // Removes the sockets of the previous process for which Listen has not been called.
  void RemoveStaleSockets();

  // The path for the attachment's clients.
  std::filesystem::path GetSocketPath(const pb::Attachment& attachment) const;

 private:
  void RemoveSocketFile(const std::filesystem::path& name) const;
  // Atomically replaces the file at `path` by a listening socket that `uid` may open.
  StatusOr<FileDescriptor> CreateSocketFile(const std::filesystem::path& path, uint32_t uid,
                                            bool uses_vhost_user = false) const;

  const std::filesystem::path path_;
  const std::filesystem::path link_directory_;
  const bool has_group_access_;
  std::mutex mutex_;
  // The descriptor of a vhost-user socket is closed.
  std::map<std::filesystem::path, FileDescriptor> inherited_sockets_;
};

}  // namespace petal
