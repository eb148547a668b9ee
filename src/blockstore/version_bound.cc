#include "blockstore/version_bound.h"

#include <algorithm>
#include <bit>

namespace petal {
namespace {

constexpr int kMantissaBitCount = 16;
constexpr int kGenerationShift = 21;
constexpr uint32_t kMaxMantissa = (1U << kMantissaBitCount) - 1;
// It stands for every larger sequence.
constexpr uint32_t kMaxExponent = (1U << (kGenerationShift - kMantissaBitCount)) - 1;

}  // namespace

uint32_t EncodeVersionBound(Version version) {
  const uint32_t exponent = std::min<uint32_t>(
      version.sequence <= kMaxMantissa ? 0 : std::bit_width((version.sequence - 1) / kMaxMantissa),
      kMaxExponent);
  const uint64_t mantissa =
      exponent == kMaxExponent ? 0 : (version.sequence + (uint64_t{1} << exponent) - 1) >> exponent;
  return version.generation << kGenerationShift | exponent << kMantissaBitCount |
         static_cast<uint32_t>(mantissa);
}

Version DecodeVersionBound(uint32_t bound, Generation max_generation) {
  const Generation age =
      (max_generation - (bound >> kGenerationShift)) & (UINT32_MAX >> kGenerationShift);
  if (age > max_generation) return {max_generation, UINT64_MAX};
  const uint32_t exponent = bound >> kMantissaBitCount & kMaxExponent;
  return {max_generation - age,
          exponent == kMaxExponent ? UINT64_MAX : uint64_t{bound & kMaxMantissa} << exponent};
}

}  // namespace petal
