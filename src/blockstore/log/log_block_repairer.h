#pragma once

#include <map>

#include "blockstore/log/log_reader.h"

namespace petal::blockstore {

// Reconstructs the damaged blocks of one log from its parity blocks and its parity records. It
// writes nothing.
class LogBlockRepairer {
 public:
  LogBlockRepairer(DeviceIo io, const LogLayout& layout, const CommitBlock& last)
      : io_(io), layout_(layout), last_(last) {}

  // Returns the content of the log block `index`, whose checksum is seeded with `chain`.
  Task<std::optional<BlockBytes>> ReconstructBlock(uint64_t index, uint64_t chain);

 private:
  uint64_t GetEndIndex() const { return last_.commit.end.position / kLogPayloadSize; }
  uint64_t GetStripeEnd(uint64_t index) const {
    return layout_.GetStripeStart(index) + kParityGroupSize * layout_.GetParityStride();
  }
  // Returns the reconstructed or else the unverified content; zeros if the block is unreadable.
  Task<BlockBytes> ReadBlock(uint64_t index);
  Task<std::optional<BlockBytes>> ReconstructFromRecords(uint64_t index, uint64_t chain);
  // Reconstructs the blocks that hold the parity records of the stripe before `begin_index`.
  Task<> ReconstructRecordBlocks(uint64_t begin_index);

  const DeviceIo io_;
  const LogLayout& layout_;
  const CommitBlock& last_;
  // The results of ReconstructRecordBlocks, which makes one attempt for each block.
  std::map<uint64_t, std::optional<BlockBytes>> record_blocks_;
};

}  // namespace petal::blockstore
