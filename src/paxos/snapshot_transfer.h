#pragma once

#include <map>
#include <optional>
#include <string>

#include "paxos/learner.h"

namespace petal::paxos {

// Cuts snapshots into the chunks that peers request.
class SnapshotSender {
 public:
  explicit SnapshotSender(const Context& context) : context_(context) {}

  // Continues the transfer that `fetch` names, even if a newer snapshot exists by now. Otherwise
  // starts a transfer of `latest`.
  SnapshotChunk ReadChunk(const std::string& address, const Fetch& fetch,
                          const SnapshotFile& latest);
  // Releases the snapshots of abandoned transfers.
  void HandleTick();

 private:
  struct Transfer {
    SnapshotFile file;
    uint64_t idle_ticks = 0;
  };

  const Context& context_;
  std::map<std::string, Transfer> transfers_;  // By the receiver's address.
};

// Assembles one snapshot from consecutive chunks.
class SnapshotReceiver {
 public:
  // Writes the position from which to continue into `fetch`.
  void DescribeProgress(Fetch& fetch) const;
  // Ignores a chunk that is neither the next one nor the first of another snapshot. Returns the
  // snapshot once it is complete and matches its checksum.
  std::optional<std::string> AddChunk(const SnapshotChunk& chunk);

 private:
  uint64_t checksum_ = 0;
  uint64_t size_ = 0;
  std::string bytes_;
};

}  // namespace petal::paxos
