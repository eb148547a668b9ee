#include "loadgen/data_pattern.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "loadgen/random.h"

namespace petal::bench {
namespace {

using Sector = std::array<uint8_t, kSectorSize>;

struct SectorIdentity {
  uint64_t key = 0;
  uint64_t version = 0;
  uint64_t sector_index = 0;
};

// The start of a sector. `masked_identity` is XORed with hashes of `seed` to be incompressible.
struct SectorHeader {
  uint64_t seed = 0;
  SectorIdentity masked_identity;
};

uint64_t ComputeSeed(const SectorIdentity& identity) {
  return HashWords(identity.key + identity.version, identity.sector_index);
}

// Is its own inverse.
SectorIdentity MaskIdentity(const SectorIdentity& identity, uint64_t seed) {
  return {identity.key ^ HashWord(seed - 1), identity.version ^ HashWord(seed - 2),
          identity.sector_index ^ HashWord(seed - 3)};
}

void FillSector(const SectorIdentity& identity, uint8_t* output) {
  if (identity.version == 0) {
    std::memset(output, 0, kSectorSize);
    return;
  }
  const uint64_t seed = ComputeSeed(identity);
  const SectorHeader header{seed, MaskIdentity(identity, seed)};
  std::memcpy(output, &header, sizeof(header));
  Random random(seed);
#pragma GCC unroll 6
  for (size_t position = sizeof(header); position < kSectorSize; position += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(output + position, &word, sizeof(word));
  }
}

}  // namespace

void DataPattern::Fill(WriteVersion version, uint64_t offset, MutableByteSpan buffer) const {
  while (!buffer.empty()) {
    const SectorIdentity identity{key_, version, offset / kSectorSize};
    const size_t length = std::min(buffer.size(), kSectorSize - offset % kSectorSize);
    if (length == kSectorSize) {
      FillSector(identity, buffer.data());
    } else {
      Sector sector;
      FillSector(identity, sector.data());
      std::memcpy(buffer.data(), sector.data() + offset % kSectorSize, length);
    }
    offset += length;
    buffer = buffer.subspan(length);
  }
}

bool DataPattern::Matches(WriteVersion version, uint64_t offset, ByteSpan data) const {
  std::array<uint8_t, 8 * kSectorSize> expected;
  for (size_t position = 0; position < data.size(); position += expected.size()) {
    const size_t length = std::min(expected.size(), data.size() - position);
    Fill(version, offset + position, {expected.data(), length});
    if (std::memcmp(expected.data(), data.data() + position, length) != 0) return false;
  }
  return true;
}

std::string DataPattern::DescribeSector(uint64_t offset, ByteSpan data) const {
  if (Matches(0, offset, data)) return "zeros";
  if (offset % kSectorSize != 0 || data.size() < sizeof(SectorHeader)) return "unidentified bytes";
  const auto header = LoadStruct<SectorHeader>(data);
  const SectorIdentity identity = MaskIdentity(header.masked_identity, header.seed);
  if (ComputeSeed(identity) != header.seed) return "unidentified bytes";
  if (identity.key != key_) return "data of another disk or run";

  const uint64_t written_offset = identity.sector_index * kSectorSize;
  std::string description = fmt::format("version {}", identity.version);
  if (written_offset != offset) {
    description +=
        fmt::format(" displaced by {} bytes", static_cast<int64_t>(offset - written_offset));
  }
  if (!Matches(static_cast<WriteVersion>(identity.version), written_offset, data)) {
    description += " with other bytes in it";
  }
  return description;
}

}  // namespace petal::bench
