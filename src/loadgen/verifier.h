#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "loadgen/block_history.h"
#include "loadgen/data_pattern.h"

namespace petal::bench {

// Generates the data that is written to one disk, and checks every byte that is read from it by
// the rule of BlockHistory. Requests may overlap, and need no alignment. Uses 4 bytes for each
// block, plus a BlockHistory for each that is in use or holds the bytes of several writes.
class Verifier {
 public:
  // Covers the first `size` bytes, a multiple of kBlockSize. They start as zeros.
  Verifier(uint64_t size, uint64_t pattern_key);

  // Fills `data`. Call it before the write is sent.
  WriteVersion BeginWrite(uint64_t offset, MutableByteSpan data);
  // Call it only if the write succeeded.
  void EndWrite(WriteVersion version, uint64_t offset, uint64_t length);

  // Call it before the read is sent, and pass the result to EndRead or CancelRead.
  Tick BeginRead(uint64_t offset, uint64_t length);
  // Fails with DataLoss, naming the first wrong block and its expected and found versions.
  Status EndRead(Tick start, uint64_t offset, ByteSpan data);
  void CancelRead(Tick start, uint64_t offset, uint64_t length);

  size_t GetHistoryCount() const { return histories_.size(); }

 private:
  // Calls `update(history, offset, length)` for the part of the range in each block.
  template <typename Function>
  void UpdateBlocks(uint64_t offset, uint64_t length, Function update);

  DataPattern pattern_;
  // Valid for the blocks that are not in `histories_`.
  std::vector<WriteVersion> settled_versions_;
  absl::flat_hash_map<uint64_t, BlockHistory> histories_;
  WriteVersion last_version_ = 0;
  Tick now_ = 0;
};

}  // namespace petal::bench
