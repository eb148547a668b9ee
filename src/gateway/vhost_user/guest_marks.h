#pragma once

#include <utility>

#include "runtime/uring/file_descriptor.h"

namespace petal::vhost_user {

// The kinds of marks that one device of a loaded VM had, beside those of its other devices on any
// gateway. QEMU stops either all devices before it saves a VM, or none. It starts them in turn.
class GuestMarks {
 public:
  // `memory_file` identifies the VM.
  explicit GuestMarks(FileDescriptor memory_file) : memory_file_(std::move(memory_file)) {}

  // Returns false if the VM now has both kinds, so that its last stop was incomplete.
  bool AddMarks(bool has_stop_mark, bool has_idle_mark);

 private:
  FileDescriptor memory_file_;
};

}  // namespace petal::vhost_user
