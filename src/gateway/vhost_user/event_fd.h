#pragma once

#include "base/status.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/ring.h"

namespace petal::vhost_user {

// Any other kind of file could block the thread.
Status CheckIsEventFd(const FileDescriptor& file);

// Signals an eventfd through the ring, so that a full counter does not block the thread.
class EventSender {
 public:
  EventSender(Ring& ring, FileDescriptor file);

  void Signal();
  const FileDescriptor& GetFile() const { return file_; }

 private:
  FileDescriptor file_;
  // The receiver may consume the pending write before it looks for the latest change.
  bool needs_another_write_ = false;
  Operation write_;
};

// Calls `on_event` whenever an eventfd has been signalled. The callback may destroy the receiver.
class EventReceiver {
 public:
  EventReceiver(Ring& ring, FileDescriptor file, Callback on_event);

  const FileDescriptor& GetFile() const { return file_; }

 private:
  void HandleReadable();

  FileDescriptor file_;
  Callback on_event_;
  Operation poll_;
};

}  // namespace petal::vhost_user
