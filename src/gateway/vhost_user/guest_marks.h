#pragma once

#include <memory>

#include "runtime/uring/file_descriptor.h"

namespace petal::vhost_user {

// The kinds of marks that one device of a loaded VM had, beside those of its other devices on any
// thread of this process. QEMU stops either all devices before it saves a VM, or none.
class GuestMarks {
 public:
  // `memory_file` identifies the VM.
  explicit GuestMarks(const FileDescriptor& memory_file);

  // Returns false if the VM now has both kinds, so that its last stop was incomplete.
  bool AddMarks(bool has_stop_mark, bool has_idle_mark);

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace petal::vhost_user
