#include "gateway/vhost_user/guest_marks.h"

#include <fcntl.h>

namespace petal::vhost_user {
namespace {

// Each kind of mark is an advisory lock on one byte of the memory file.
constexpr off_t kStopMarkOffset = 0;
constexpr off_t kIdleMarkOffset = 1;

// Locks the byte at `offset` if `has_mark`, and returns whether any device has locked it.
// The lock belongs to the open file description, which QEMU shares with all its back ends.
// F_GETLK reports such a lock, whereas F_OFD_GETLK would ignore it as the caller's own.
bool ShareMark(const FileDescriptor& file, off_t offset, bool has_mark) {
  struct flock lock {};
  lock.l_type = has_mark ? F_RDLCK : F_WRLCK;
  lock.l_whence = SEEK_SET;
  lock.l_start = offset;
  lock.l_len = 1;
  const int result = fcntl(file.Get(), has_mark ? F_OFD_SETLK : F_GETLK, &lock);
  return has_mark || (result == 0 && lock.l_type != F_UNLCK);
}

}  // namespace

bool GuestMarks::AddMarks(bool has_stop_mark, bool has_idle_mark) {
  if (!has_stop_mark && !has_idle_mark) return true;
  const bool vm_has_stop_mark = ShareMark(memory_file_, kStopMarkOffset, has_stop_mark);
  const bool vm_has_idle_mark = ShareMark(memory_file_, kIdleMarkOffset, has_idle_mark);
  return !(vm_has_stop_mark && vm_has_idle_mark);
}

}  // namespace petal::vhost_user
