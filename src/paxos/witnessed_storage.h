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

// The highest counts of a member's durable VoteHistory, also in host memory. It is separate from
// CommitWitness, whose layout must stay that of release 0.6.0.
struct HistoryWitness {
  // The other fields are valid only if this equals CommitWitness::durable_checksum.
  std::atomic<uint64_t> checksum;
  std::atomic<uint64_t> member_id;
  std::atomic<uint64_t> boot_count;
  std::atomic<uint64_t> vote_count;
};

// Returns a storage that records each commit of `storage` in `witness` and `history`, and that sets
// StorageImage::is_latest if it loads the last recorded one. That stays unset if the member has
// booted on another host since, or has a new identity that has never booted.
std::unique_ptr<Storage> AddCommitWitness(std::unique_ptr<Storage> storage,
                                          std::shared_ptr<CommitWitness> witness,
                                          std::shared_ptr<HistoryWitness> history);

}  // namespace petal::paxos
