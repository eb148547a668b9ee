#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace petal {

// Identifies a request of a History. In block contents, 0 stands for zeroes.
using RequestId = uint32_t;

// Fills `data` with what write `id` stores at disk offset `offset`. Each aligned 8-byte word holds
// the identifier and a hash of it and the word's offset.
void FillWritePattern(RequestId id, uint64_t offset, MutableByteSpan data);

// Returns the writes whose whole words appear in `data`, which was read at `offset`, in order and
// without consecutive duplicates.
std::vector<RequestId> DecodeWritePattern(uint64_t offset, ByteSpan data);

}  // namespace petal
