#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Ends the half-open TCP connections of a listener's clients. A client that waits for a reply sends
// nothing, so it would not notice that this host has lost or dropped its connection.
//
// A file lists the connections. For each one that the kernel no longer has, a thread connects
// between the same two ports. A client with the old connection answers that SYN with an ACK, and
// gets a valid RST in return (RFC 9293, section 3.5.1).
class ConnectionResetter {
 public:
  // `path` has the connections of earlier processes, if it exists. The listener must have
  // SharePort.
  Status Start(const std::filesystem::path& path);

  void AddConnection(const FileDescriptor& socket);

 private:
  void Run(const std::stop_token& stop_token, const std::filesystem::path& path);
  void ProbeConnections();

  // By "LOCAL_ADDRESS REMOTE_ADDRESS". Only the thread uses it after Start.
  std::map<std::string, int> probe_counts_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<std::string> new_connections_;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace petal
