#pragma once

#include <map>

#include "blockstore/index/block_index.h"
#include "runtime/event_loop.h"

namespace petal::blockstore {

// Remembers the locations whose reads have failed slowly. A drive may serve nothing else during its
// own retries, so such a location is read separately, and ever more rarely.
class SlowReadErrors {
 public:
  bool IsEmpty() const { return errors_.empty(); }
  bool Overlaps(Location location, uint32_t count) const;

  // Returns whether the block with `checksum` counts as unreadable without another attempt.
  // Otherwise the caller must read it.
  bool SkipRead(Location location, uint32_t checksum, Time now);

  void RecordSuccess(Location location, uint32_t count);
  // `checksum` is that of the block at `location`.
  void RecordError(Location location, uint32_t count, uint32_t checksum, Time start_time, Time now);

 private:
  struct Error {
    // Of the block that failed alone. A write of other data may have remapped the sector.
    uint32_t checksum = 0;
    // Zero until a read of only this location has failed.
    Duration retry_delay = Duration::zero();
    Time retry_time = Time::min();
  };

  std::map<Location, Error> errors_;
};

}  // namespace petal::blockstore
