#pragma once

#include <list>

#include "runtime/event_loop.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Keeps sockets open until their peers have closed. Input to a closed socket resets the connection,
// and that discards the output which the peer has not yet received.
class LingeringSockets {
 public:
  explicit LingeringSockets(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // Ends the output of `socket`, and discards its input.
  void AddSocket(FileDescriptor socket);
  bool IsEmpty() const { return sockets_.empty(); }

 private:
  struct Entry {
    FileDescriptor socket;
    Time deadline;
  };

  void PollSockets();

  EventLoop& loop_;
  // Oldest first.
  std::list<Entry> sockets_;
  Timer timer_;
};

}  // namespace petal
