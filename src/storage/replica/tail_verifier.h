#pragma once

#include "runtime/future.h"
#include "storage/local_store.h"

namespace petal {

// Starts reading the blocks of the logged writes of `segment` above `watermark`. The result is the
// last of those writes that has a damaged block; Version() if none has. Damaged blocks are
// repaired as after a read. A refused patch counts as a write. The replica must exist.
Future<Version> FindDamagedWrite(LocalStore& store, SegmentId segment, Version watermark);

}  // namespace petal
