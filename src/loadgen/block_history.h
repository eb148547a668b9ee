#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "loadgen/data_pattern.h"

namespace petal::bench {

// A logical time, which orders the starts and ends of one disk's requests. Starts at 1.
using Tick = uint64_t;

// The writes to one 4 KiB block that a read in flight, or a later one, may still observe.
//
// A read is correct if its bytes result from applying writes in some order, each one atomically.
// That order contains every write acknowledged before the read started, may contain writes that
// were concurrent with it, and puts a write after any that was acknowledged before it started.
class BlockHistory {
 public:
  // The block holds `version` throughout, and has no request in flight.
  explicit BlockHistory(WriteVersion version);

  // `begin` and `end` are byte positions within the block. A write that failed is never ended,
  // because it may still take effect.
  void BeginWrite(WriteVersion version, uint32_t begin, uint32_t end, Tick now);
  void EndWrite(WriteVersion version, Tick now);

  void BeginRead(Tick now);
  // Returns whether the read that started at `start` may return `data` from disk offset `offset`.
  // A read of the whole block fixes the order of acknowledged writes that were concurrent.
  bool CheckRead(Tick start, const DataPattern& pattern, uint64_t offset, ByteSpan data);
  void EndRead(Tick start);

  // Returns the block's version if it has just one and no request is in flight.
  std::optional<WriteVersion> GetSettledVersion() const;

  // Lists the writes for an error message.
  std::string DescribeWrites() const;

 private:
  static constexpr Tick kUnacknowledged = std::numeric_limits<Tick>::max();

  struct Write {
    WriteVersion version = 0;
    uint16_t begin = 0;
    uint16_t end = 0;
    Tick start_tick = 0;
    Tick end_tick = 0;

    bool Precedes(const Write& other) const { return end_tick < other.start_tick; }
  };
  using Writes = absl::InlinedVector<Write, 2>;

  std::optional<Writes> FindWriteOrder(Tick start, const DataPattern& pattern, uint64_t offset,
                                       ByteSpan data) const;
  bool IsOverwritten(const Write& write, Tick horizon) const;
  void RemoveOverwrittenWrites();

  Writes writes_;
  // In ascending order.
  absl::InlinedVector<Tick, 1> read_start_ticks_;
};

}  // namespace petal::bench
