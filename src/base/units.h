#pragma once

#include <chrono>
#include <cstdint>

namespace petal {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

// The unit of atomicity, checksums and device I/O.
inline constexpr uint64_t kBlockSize = 4 * kKiB;

using Duration = std::chrono::nanoseconds;
// A reading of a monotonic clock. Readings of different processes are not comparable.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return dividend / divisor + (dividend % divisor != 0 ? 1 : 0);
}

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace petal
