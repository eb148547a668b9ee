#pragma once

#include "blockstore/device_format.h"
#include "blockstore/store_types.h"

namespace petal::blockstore {

// One record of the index. The device's first locations stand for the kinds without data.
struct IndexEntry {
  static constexpr Location kDamagedLocation = 0;
  static constexpr Location kZeroLocation = 1;
  static constexpr Location kWhiteoutLocation = 2;
  static constexpr Location kLostLocation = 3;

  Location location = kZeroLocation;
  uint32_t checksum = 0;

  friend bool operator==(const IndexEntry&, const IndexEntry&) = default;

  bool HasData() const { return location > kLostLocation; }

  RecordKind GetKind() const {
    if (HasData()) return RecordKind::kData;
    if (location == kWhiteoutLocation) return RecordKind::kWhiteout;
    if (location == kLostLocation) return RecordKind::kLost;
    return location == kZeroLocation ? RecordKind::kZero : RecordKind::kDamaged;
  }
};

// An entry with its key.
struct IndexRecord {
  uint32_t block = 0;
  Layer layer = 0;
  IndexEntry entry;
};

}  // namespace petal::blockstore
