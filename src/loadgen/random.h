#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <random>

#include "base/units.h"

namespace petal::bench {

inline constexpr uint64_t kRandomIncrement = 0x9e3779b97f4a7c15;

// Hashes a counter with one wide multiplication. Not cryptographic.
inline uint64_t HashWord(uint64_t word) {
  const __uint128_t product = static_cast<__uint128_t>(word) * (word ^ 0xd6e8feb86659fd93);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

inline uint64_t HashWords(uint64_t first, uint64_t second) {
  return HashWord(HashWord(first + kRandomIncrement) + (second + 1) * kRandomIncrement);
}

// A random bit generator with 8 bytes of state, so that every disk can have its own.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return HashWord(state_ += kRandomIncrement); }

  // Uniform in [0, limit).
  uint64_t DrawBelow(uint64_t limit) { return (static_cast<__uint128_t>((*this)()) * limit) >> 64; }
  // Uniform in [0, 1).
  double DrawFraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

// Returns the time between two Poisson arrivals at `rate` per second.
inline Duration DrawArrivalGap(double rate, Random& random) {
  constexpr double kMaxGapSeconds = 1e9;
  const double seconds = std::exponential_distribution<>(rate)(random);
  return std::chrono::round<Duration>(
      std::chrono::duration<double>(std::min(seconds, kMaxGapSeconds)));
}

}  // namespace petal::bench
