#pragma once

#include <sys/types.h>

#include <string>

#include "cli/local/node.h"
#include "protocol/channel.h"

namespace petal::leader_load {

// A `petal metadata` child process, whose event loop is watched with pings.
class MetadataProcess {
 public:
  struct Usage {
    // Of the event loop's thread.
    Duration cpu_time = Duration::zero();
    Duration longest_ping = Duration::zero();
    // How often it became the leader.
    size_t election_count = 0;
  };

  MetadataProcess(Node& admin, std::string executable, LocalNode files);
  ~MetadataProcess() { Kill(); }

  // Does nothing if it runs.
  void Start();
  void Kill();
  void Pause();
  bool IsRunning() const { return watcher_.GetTaskCount() != 0; }
  bool IsLeader() const { return is_leader_; }

  // Returns the usage since the previous call.
  Usage TakeUsage();

 private:
  Task<> WatchLoop();

  Node& admin_;
  const std::string executable_;
  const LocalNode files_;
  pid_t pid_ = 0;
  bool is_leader_ = false;
  Duration longest_ping_ = Duration::zero();
  Duration counted_cpu_time_ = Duration::zero();
  size_t counted_log_bytes_ = 0;
  TaskScope watcher_;
};

}  // namespace petal::leader_load
