#include "daemon/gateway_runtime.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <sstream>
#include <utility>

#include "gateway/socket_directory.h"
#include "runtime/address.h"

namespace petal {
namespace {

constexpr size_t kMaxExitedInstanceCount = 16;
constexpr char kInstancesFileName[] = "instances";

// Returns a line that identifies this file in this boot. A file from another boot, or a copy of the
// file, proves nothing: the processes that it lists may still run, on another machine or lock.
StatusOr<std::string> GetLockIdentity(const FileDescriptor& file,
                                      const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(std::string boot_id, ReadFile("/proc/sys/kernel/random/boot_id"));
  absl::StripAsciiWhitespace(&boot_id);
  struct stat attributes {};
  if (fstat(file.Get(), &attributes) != 0) return MakeFileError("inspect", path);
  return fmt::format("{} {} {}\n", boot_id, attributes.st_dev, attributes.st_ino);
}

std::string GetPrivateDirectory() { return fmt::format("/tmp/petal-{}", geteuid()); }

// Fails if `directory` exists with another owner, or with permissions beyond `mode`.
Status CreateSubstituteDirectory(const std::filesystem::path& directory, mode_t mode) {
  PETAL_RETURN_IF_ERROR(CreateDirectories(directory));
  struct stat attributes {};
  if (lstat(directory.c_str(), &attributes) != 0) return MakeFileError("inspect", directory);
  if (!S_ISDIR(attributes.st_mode) || attributes.st_uid != geteuid() ||
      (attributes.st_mode & ACCESSPERMS & ~mode) != 0) {
    return absl::PermissionDeniedError(fmt::format(
        "the path of a unix socket is too long or closed to other users, and {} is not a private "
        "directory; set nbd_address",
        directory.string()));
  }
  if (chmod(directory.c_str(), mode) != 0) return MakeFileError("change the mode of", directory);
  return absl::OkStatus();
}

// Returns `long_path`, or a substitute if a socket's path cannot be `suffix_length` bytes longer.
StatusOr<std::filesystem::path> ShortenPath(const std::filesystem::path& long_path,
                                            size_t suffix_length) {
  const std::string& path = long_path.native();
  if (path.size() + suffix_length < sizeof(sockaddr_un::sun_path)) return long_path;

  const std::filesystem::path directory = GetPrivateDirectory();
  PETAL_RETURN_IF_ERROR(CreateSubstituteDirectory(directory, S_IRWXU));
  return directory / fmt::format("{:016x}{}", XXH3_64bits(path.data(), path.size()),
                                 long_path.extension().string());
}

// Returns whether a directory above `path` can be traversed only by its owner.
bool HasPrivateAncestor(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path ancestor;
  for (const auto& component : std::filesystem::weakly_canonical(path, error).parent_path()) {
    ancestor /= component;
    struct stat attributes {};
    // CreateDirectories makes a missing directory private.
    if (stat(ancestor.c_str(), &attributes) != 0 || (attributes.st_mode & (S_IXGRP | S_IXOTH)) == 0)
      return true;
  }
  return false;
}

}  // namespace

StatusOr<InstanceLock> LockGatewayInstance(const std::filesystem::path& runtime_directory,
                                           uint64_t instance_id) {
  PETAL_RETURN_IF_ERROR(CreateDirectories(runtime_directory));
  const std::filesystem::path path = runtime_directory / kInstancesFileName;
  InstanceLock lock;
  PETAL_ASSIGN_OR_RETURN(lock.file, OpenFile(path, O_RDWR | O_CREAT | O_APPEND));
  if (flock(lock.file.Get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeFileError("lock", path);
    return absl::AlreadyExistsError(
        fmt::format("another gateway is running in {}; stop it, or set another runtime_directory",
                    runtime_directory.string()));
  }

  PETAL_ASSIGN_OR_RETURN(const std::string identity, GetLockIdentity(lock.file, path));
  PETAL_ASSIGN_OR_RETURN(const std::string old_content, ReadToEnd(lock.file, path));
  std::vector<uint64_t>& ids = lock.exited_instance_ids;
  uint64_t registered_id = 0;
  if (old_content.starts_with(identity)) {
    std::istringstream lines(old_content.substr(identity.size()));
    for (uint64_t id = 0; lines >> id;) {
      if (!ids.empty() && ids.back() == id) {
        registered_id = id;
      } else {
        ids.push_back(id);
      }
    }
  }
  if (ids.size() > kMaxExitedInstanceCount)
    ids.erase(ids.begin(), ids.end() - kMaxExitedInstanceCount);
  if (registered_id != 0 && std::ranges::count(ids, registered_id) == 0)
    ids.insert(ids.begin(), registered_id);

  // The lock belongs to the inode, so the file is rewritten in place. A crash at this point loses
  // the list, which costs the next instance one lease wait.
  std::string content = identity;
  for (const uint64_t id : ids)
    content += id == registered_id ? fmt::format("{0}\n{0}\n", id) : fmt::format("{}\n", id);
  content += fmt::format("{}\n", instance_id);
  if (ftruncate(lock.file.Get(), 0) != 0) return MakeFileError("truncate", path);
  PETAL_RETURN_IF_ERROR(WriteAll(lock.file, path, content));
  return lock;
}

// The mark is a repeated line, which earlier releases can read.
Status MarkInstanceRegistered(const std::filesystem::path& runtime_directory,
                              uint64_t instance_id) {
  const std::filesystem::path path = runtime_directory / kInstancesFileName;
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_WRONLY | O_APPEND));
  return WriteAll(file, path, fmt::format("{}\n", instance_id));
}

StatusOr<std::filesystem::path> ChooseSocketPath(const std::filesystem::path& runtime_directory,
                                                 const std::string& name) {
  return ShortenPath(runtime_directory / name, /*suffix_length=*/0);
}

StatusOr<std::filesystem::path> ChooseSocketDirectory(
    const std::filesystem::path& runtime_directory, const std::string& nbd_address) {
  const StatusOr<Address> address = ParseAddress(nbd_address);
  std::filesystem::path path = runtime_directory / "sockets";
  if (address.ok() && address->IsUnix()) path = address->unix_path + ".d";
  return ShortenPath(path, SocketDirectory::kSuffixLength);
}

StatusOr<std::filesystem::path> ChooseLinkDirectory(const std::filesystem::path& socket_directory) {
  if (!HasPrivateAncestor(socket_directory)) return std::filesystem::path();
  // Earlier releases refuse the private directory if other users can traverse it.
  std::filesystem::path directory = GetPrivateDirectory() + ".links";
  PETAL_RETURN_IF_ERROR(CreateSubstituteDirectory(directory, S_IRWXU | S_IXGRP | S_IXOTH));
  return directory;
}

std::shared_ptr<ServerAddressCache> OpenServerAddressCache(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "storage-addresses";
  const std::string text = ReadFile(path).value_or("");
  const ServerAddressCache::Addresses saved = absl::StrSplit(text, '\n', absl::SkipEmpty());
  // It runs on an event loop, so it does not wait for the device.
  const auto save_addresses = [path](const ServerAddressCache::Addresses& addresses) {
    const StatusOr<FileDescriptor> file = OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC);
    if (file.ok()) WriteAll(*file, path, absl::StrJoin(addresses, "\n")).IgnoreError();
  };
  return std::make_shared<ServerAddressCache>(saved, save_addresses);
}

}  // namespace petal
