#include "gateway/socket_directory.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "runtime/files.h"
#include "runtime/uring/uring_listener.h"

namespace petal {
namespace {

constexpr const char* kAclAttribute = "system.posix_acl_access";
// Every user can read in /proc/net/unix the name under which a socket was bound.
constexpr const char* kTemporaryName = "new";
// Tells the next process the protocol of a socket file. The bit has no effect on a socket.
constexpr std::filesystem::perms kVhostUserMark = std::filesystem::perms::sticky_bit;

// The value of kAclAttribute that admits the owner and one further user. Unlike chown, setting it
// needs no privilege.
struct SocketAcl {
  posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
  posix_acl_xattr_entry owner{ACL_USER_OBJ, ACL_READ | ACL_WRITE};
  posix_acl_xattr_entry user{ACL_USER, ACL_READ | ACL_WRITE};
  posix_acl_xattr_entry group{ACL_GROUP_OBJ};
  posix_acl_xattr_entry mask{ACL_MASK, ACL_READ | ACL_WRITE};
  posix_acl_xattr_entry others{ACL_OTHER};
};

// Returns the further user in the ACL of `path`, or 0.
uint32_t ReadAclUid(const std::filesystem::path& path) {
  SocketAcl acl;
  const bool has_acl = getxattr(path.c_str(), kAclAttribute, &acl, sizeof(acl)) == sizeof(acl);
  return has_acl && acl.user.e_tag == ACL_USER && acl.mask.e_perm != 0 ? acl.user.e_id : 0;
}

Status WriteAclUid(const std::filesystem::path& path, uint32_t uid) {
  SocketAcl acl;
  acl.user.e_id = uid;
  if (setxattr(path.c_str(), kAclAttribute, &acl, sizeof(acl), 0) == 0) return absl::OkStatus();
  return MakeFileError(fmt::format("set a POSIX ACL for uid {} in", uid), path.parent_path());
}

std::string FormatAttachmentId(const pb::Attachment& attachment) {
  return fmt::format("{:016x}", attachment.id());
}

bool IsAttachmentId(const std::string& name) {
  return name.size() == SocketDirectory::kSuffixLength - 1 &&
         std::ranges::all_of(name, absl::ascii_isxdigit);
}

Status ChangeMode(const std::filesystem::path& path, mode_t mode) {
  if (chmod(path.c_str(), mode) == 0) return absl::OkStatus();
  return MakeFileError("change the mode of", path);
}

Status MarkAsVhostUser(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::permissions(path, kVhostUserMark, std::filesystem::perm_options::add, error);
  return error ? MakeFileError("change the mode of", path) : absl::OkStatus();
}

}  // namespace

Status SocketDirectory::Open() {
  const std::lock_guard lock(mutex_);
  PETAL_RETURN_IF_ERROR(CreateDirectories(path_));
  PETAL_RETURN_IF_ERROR(ChangeMode(path_, S_IRWXU | S_IXGRP | S_IXOTH));
  std::error_code error;
  const std::vector<std::filesystem::directory_entry> entries(
      std::filesystem::directory_iterator(path_, error), {});
  if (error) return MakeFileError("list", path_);
  for (const std::filesystem::directory_entry& entry : entries) {
    if (!IsAttachmentId(entry.path().filename())) continue;
    // A reboot can empty `link_directory_`.
    if (entry.is_symlink(error) && !entry.exists(error)) unlink(entry.path().c_str());
    if (!entry.is_socket(error)) continue;
    FileDescriptor& socket = inherited_sockets_[entry];
    if ((entry.status(error).permissions() & kVhostUserMark) == kVhostUserMark) continue;
    PETAL_ASSIGN_OR_RETURN(socket, CreateSocketFile(entry, ReadAclUid(entry)));
  }
  return absl::OkStatus();
}

StatusOr<FileDescriptor> SocketDirectory::Listen(const pb::Attachment& attachment) {
  const std::lock_guard lock(mutex_);
  const std::filesystem::path path = path_ / FormatAttachmentId(attachment);
  const bool uses_vhost_user = attachment.protocol() == pb::Attachment::VHOST_USER;
  auto inherited = inherited_sockets_.extract(path);
  if (!inherited || inherited.mapped().Get() < 0) {
    return CreateSocketFile(path, attachment.uid(), uses_vhost_user);
  }
  return std::move(inherited.mapped());
}

void SocketDirectory::RemoveSocket(const pb::Attachment& attachment) const {
  RemoveSocketFile(FormatAttachmentId(attachment));
}

void SocketDirectory::RemoveSocketFile(const std::filesystem::path& name) const {
  if (!link_directory_.empty()) unlink((link_directory_ / name).c_str());
  unlink((path_ / name).c_str());
}

void SocketDirectory::RemoveStaleSockets() {
  const std::lock_guard lock(mutex_);
  for (const auto& [path, socket] : inherited_sockets_) RemoveSocketFile(path.filename());
  inherited_sockets_.clear();
}

std::filesystem::path SocketDirectory::GetSocketPath(const pb::Attachment& attachment) const {
  const bool has_link = attachment.uid() != 0 && !link_directory_.empty();
  return (has_link ? link_directory_ : path_) / FormatAttachmentId(attachment);
}

StatusOr<FileDescriptor> SocketDirectory::CreateSocketFile(const std::filesystem::path& path,
                                                           uint32_t uid,
                                                           bool uses_vhost_user) const {
  const bool has_link = uid != 0 && !link_directory_.empty();
  const std::filesystem::path socket_path = has_link ? link_directory_ / path.filename() : path;
  const std::filesystem::path temporary_path =
      has_link ? link_directory_ / fmt::format("{}-{}", kTemporaryName, getpid())
               : path_ / kTemporaryName;
  PETAL_ASSIGN_OR_RETURN(FileDescriptor socket,
                         OpenListeningSocket("unix:" + temporary_path.string()));
  if (uid != 0) {
    PETAL_RETURN_IF_ERROR(WriteAclUid(temporary_path, uid));
  } else if (has_group_access_) {
    PETAL_RETURN_IF_ERROR(ChangeMode(temporary_path, S_IRUSR | S_IWUSR | S_IRGRP | S_IWGRP));
  }
  if (uses_vhost_user) PETAL_RETURN_IF_ERROR(MarkAsVhostUser(temporary_path));
  if (rename(temporary_path.c_str(), socket_path.c_str()) != 0)
    return MakeFileError("create", socket_path);
  if (has_link) {
    unlink(path.c_str());
    if (symlink(socket_path.c_str(), path.c_str()) != 0) return MakeFileError("create", path);
  }
  return socket;
}

}  // namespace petal
