#pragma once

#include <string>
#include <vector>

#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/resolver.h"
#include "runtime/uring/ring.h"

namespace petal {

// Connects a socket to the first of an address's resolutions that accepts. Destruction cancels it.
class Connector {
 public:
  // Runs from the loop, and may destroy the connector.
  using ResultCallback = absl::AnyInvocable<void(StatusOr<FileDescriptor>)>;

  Connector(UringLoop& loop, const std::string& address, ResultCallback on_result);

 private:
  void OnResolved(ResolveResult result);
  void ConnectToNextCandidate();
  void OnWritable();
  void RecordError(int error);
  void Finish(StatusOr<FileDescriptor> result);

  ResultCallback on_result_;
  std::vector<SocketAddress> candidates_;
  size_t next_candidate_index_ = 0;
  Status error_;
  FileDescriptor socket_;
  Operation writable_poll_;
  AsyncLookup lookup_;
};

}  // namespace petal
