#pragma once

#include "base/units.h"

namespace petal {

// For a successor process on the same machine, whose event loop has the same clock.
inline int64_t SaveTime(Time time) { return time.time_since_epoch().count(); }
inline Time RestoreTime(int64_t nanoseconds) { return Time(Duration(nanoseconds)); }

}  // namespace petal
