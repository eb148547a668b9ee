#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace petal::bench {

// Numbers the writes to one disk. Version 0 is the disk before any write: all zeros.
using WriteVersion = uint32_t;

inline constexpr uint64_t kSectorSize = 512;

// The bytes that the writes to one disk carry: an incompressible function of the key, the write's
// version and the byte's offset. Nothing has to be stored to verify a read, and every sector
// encodes those three values, so that wrong data can be traced to the write that carried it.
class DataPattern {
 public:
  // `key` must differ between disks and between runs.
  explicit DataPattern(uint64_t key) : key_(key) {}

  // Offsets are bytes from the start of the disk, and need no alignment.
  void Fill(WriteVersion version, uint64_t offset, MutableByteSpan buffer) const;
  bool Matches(WriteVersion version, uint64_t offset, ByteSpan data) const;

  // Names the origin of `data`, which was read at `offset` and lies within one sector.
  std::string DescribeSector(uint64_t offset, ByteSpan data) const;

 private:
  uint64_t key_;
};

}  // namespace petal::bench
