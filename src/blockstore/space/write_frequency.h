#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

#include "protocol/identifiers.h"

namespace petal::blockstore {

// Estimates how often each 256 KiB of each replica is written, over about one overwrite of the
// device. It takes 16 MiB per TiB from the first call on, and starts anew at each restart.
class WriteFrequency {
 public:
  explicit WriteFrequency(uint64_t device_block_count) : device_block_count_(device_block_count) {}

  // Counts a write, and returns whether it is cold: its range is written less than half as often as
  // that of the median write. So uniform traffic has no cold writes.
  bool RecordWrite(SegmentId segment, uint64_t first_block, uint32_t block_count);

 private:
  void DecayCounters(uint32_t block_count);

  const uint64_t device_block_count_;
  // A hash table without keys: a collision makes a range warmer.
  std::span<uint16_t> counters_;
  // calloc defers the page faults of a large table to its use.
  std::unique_ptr<void, void (*)(void*)> counter_memory_{nullptr, std::free};
  uint64_t decay_index_ = 0;
  uint64_t undecayed_block_count_ = 0;
  uint32_t median_ = 0;  // Of the counters of recent writes.
};

}  // namespace petal::blockstore
