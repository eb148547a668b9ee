#pragma once

// An upper bound of a Version in 32 bits, so that it fits in the checksum of a kLost record: the
// generation modulo 2^11, and the sequence as a 5-bit exponent and a 16-bit mantissa, rounded up.

#include "protocol/identifiers.h"

namespace petal {

uint32_t EncodeVersionBound(Version version);

// The result is at least the encoded version, if its generation is at most `max_generation`.
Version DecodeVersionBound(uint32_t bound, Generation max_generation);

}  // namespace petal
