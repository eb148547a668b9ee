#pragma once

#include <ctime>

#include "base/units.h"

namespace petal {

// Reads a clock of the operating system. Protocol code uses EventLoop::GetTime instead.
inline Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace petal
