#include "simulation/checker/write_pattern.h"

#include <algorithm>

#include "base/units.h"

namespace petal {
namespace {

constexpr uint64_t kWordSize = sizeof(uint64_t);

uint64_t MakeWord(RequestId id, uint64_t word_index) {
  if (id == 0) return 0;
  const uint64_t hash = (word_index ^ uint64_t{id} << 24) * 0x9e3779b97f4a7c15;
  return (hash >> 32 << 32) | id;
}

}  // namespace

void FillWritePattern(RequestId id, uint64_t offset, MutableByteSpan data) {
  for (size_t index = 0; index < data.size();) {
    const uint64_t word = MakeWord(id, (offset + index) / kWordSize);
    const ByteSpan bytes = GetStructBytes(word).subspan((offset + index) % kWordSize);
    const size_t size = std::min(bytes.size(), data.size() - index);
    if (size == kWordSize) {
      std::memcpy(&data[index], &word, kWordSize);  // The constant size is several times faster.
    } else {
      std::memcpy(&data[index], bytes.data(), size);
    }
    index += size;
  }
}

std::vector<RequestId> DecodeWritePattern(uint64_t offset, ByteSpan data) {
  std::vector<RequestId> ids;
  const uint64_t end_index = (offset + data.size()) / kWordSize;
  for (uint64_t index = DivideRoundingUp(offset, kWordSize); index < end_index; ++index) {
    const auto word = LoadStruct<uint64_t>(data.subspan(index * kWordSize - offset));
    const auto id = static_cast<RequestId>(word);
    if ((ids.empty() || ids.back() != id) && word == MakeWord(id, index)) ids.push_back(id);
  }
  return ids;
}

}  // namespace petal
