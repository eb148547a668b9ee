#pragma once

// A log may become long at any time, and then outlasts its parity blocks: later stripes reuse them,
// and the blocks before the start of the replay, which they also cover, are overwritten. So it
// carries copies of its parity as kParity records. Those of a stripe follow its end. Those of the
// blocks between the start of a stripe and that of a checkpoint follow the latter, and remove those
// blocks from any other parity.

#include "blockstore/byte_codec.h"
#include "blockstore/log/log_parity.h"

namespace petal::blockstore {

// Builds the records that are due.
class ParityRecordWriter {
 public:
  // `parity` covers the unfinished stripe.
  ParityRecordWriter(const LogLayout& layout, StripeParity parity)
      : layout_(layout), parity_(std::move(parity)) {}

  // The most bytes that it adds to a checkpoint cycle without a later image to pay for them.
  uint64_t GetMaxCycleOverhead() const;

  void AddLogBlock(uint64_t index, ByteSpan block);
  // For a checkpoint that starts in the log block `index`, which is the next to be added.
  void AddCheckpointStart(uint64_t index) { AddPrefix(index, parity_); }
  // `parity` covers the blocks before `index` in its stripe.
  void AddPrefix(uint64_t index, const StripeParity& parity);
  ByteVector TakeRecords() { return std::exchange(records_, {}); }

 private:
  void AddRecords(uint64_t stripe_start, const StripeParity& parity);

  const LogLayout& layout_;
  StripeParity parity_;
  ByteVector records_;
};

// Returns a kPadding record with a body of `size` bytes.
ByteVector MakePaddingRecord(size_t size);

// Returns the distinct bodies of the kParity records in `log_bytes` for the group that begins with
// the log block `first_index`. `log_bytes` may be damaged, and may begin within a record.
std::vector<BlockBytes> FindParityRecords(ByteSpan log_bytes, uint64_t first_index);

}  // namespace petal::blockstore
