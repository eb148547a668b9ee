#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <random>

#include "base/bytes.h"
#include "base/units.h"

namespace petal {

// A seeded generator. It avoids the standard distributions, whose results differ between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }

  // Uniform in [0, bound).
  uint64_t DrawBelow(uint64_t bound) {
    PETAL_CHECK(bound > 0);
    return DrawBits() % bound;
  }

  // Uniform in [minimum, maximum].
  uint64_t DrawBetween(uint64_t minimum, uint64_t maximum) {
    return minimum + DrawBelow(maximum - minimum + 1);
  }

  Duration DrawDuration(Duration minimum, Duration maximum) {
    return Duration(DrawBetween(minimum.count(), maximum.count()));
  }

  // Returns true with `probability`.
  bool DrawChance(double probability) {
    return probability > 0 && static_cast<double>(DrawBits() >> 11) * 0x1p-53 < probability;
  }

  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return DrawElement(values);
  }

  template <typename Container>
  auto& DrawElement(Container& container) {
    return *std::next(std::begin(container), DrawBelow(std::size(container)));
  }

  void FillBytes(MutableByteSpan bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
      const uint64_t bits = DrawBits();
      std::memcpy(&bytes[offset], &bits, std::min(sizeof(bits), bytes.size() - offset));
    }
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace petal
