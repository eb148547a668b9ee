#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "paxos/storage.h"

namespace petal::paxos {

// Checksums of a member's last commits, in host memory: memory that outlives the process but not
// the kernel, and that no file operation can revert. All zeros mean unknown.
struct CommitWitness {
  std::atomic<uint64_t> durable_checksum;
  // Of the commit in progress, which a crash may or may not lose.
  std::atomic<uint64_t> pending_checksum;
};

// Returns a storage that records each commit of `storage` in `witness`, and that sets
// StorageImage::is_latest if it loads the last recorded one.
std::unique_ptr<Storage> AddCommitWitness(std::unique_ptr<Storage> storage,
                                          std::shared_ptr<CommitWitness> witness);

}  // namespace petal::paxos
