#include "blockstore/index/location_set.h"

#include <bit>

namespace petal::blockstore {

void LocationChanges::Encode(ByteVector& output) const {
  for (const std::vector<Location>* locations : {&added, &removed}) {
    AppendVarint(output, locations->size());
    Location previous = 0;
    for (const Location location : *locations)
      AppendDifference(output, std::exchange(previous, location), location);
  }
  replaced.Encode(output);
}

void LocationSet::ApplyChanges(ByteReader& reader, FreeQueue& freed, ReplacedBlocks& replaced) {
  for (const bool is_added : {true, false}) {
    Location location = 0;
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
      location = reader.ReadDifference(location);
      if (SetMembership(location, is_added) && !is_added) freed.Add({location});
    }
  }
  const size_t former_count = replaced.GetEntries().size();
  replaced.AppendEncoded(reader);
  for (const IndexEntry entry : replaced.GetEntries().subspan(former_count))
    SetMembership(entry.location, false);
}

std::vector<Location> LocationSet::ListDifference(uint32_t index, const LocationSet& other) const {
  const Chunk* const other_chunk =
      index < other.chunks_.size() ? other.chunks_[index].get() : nullptr;
  std::vector<Location> locations;
  for (size_t i = 0; i < kChunkWordCount; ++i) {
    uint64_t bits = (*chunks_[index])[i] & ~(other_chunk == nullptr ? 0 : (*other_chunk)[i]);
    for (; bits != 0; bits &= bits - 1)
      locations.push_back(index * kChunkLocationCount + i * 64 + std::countr_zero(bits));
  }
  return locations;
}

std::optional<uint32_t> LocationSet::FindChunk(uint32_t first_index) const {
  for (uint32_t index = first_index; index < chunks_.size(); ++index) {
    if (chunks_[index] != nullptr) return index;
  }
  return std::nullopt;
}

void LocationSet::EncodeChunk(uint32_t index, ByteVector& output) const {
  AppendValues(output, index, *chunks_[index]);
}

bool LocationSet::DecodeChunk(ByteReader& reader) {
  const auto index = reader.Read<uint32_t>();
  if (index >= kMaxBlockCount / kChunkLocationCount) return false;
  Chunk& chunk = GetOrCreateChunk(index);
  for (const uint64_t word : chunk) count_ -= std::popcount(word);
  chunk = reader.Read<Chunk>();
  for (const uint64_t word : chunk) count_ += std::popcount(word);
  return true;
}

LocationSet::Chunk& LocationSet::GetOrCreateChunk(size_t index) {
  if (index >= chunks_.size()) chunks_.resize(index + 1);
  if (chunks_[index] == nullptr) {
    chunks_[index] = std::make_unique<Chunk>();
    ++chunk_count_;
  }
  return *chunks_[index];
}

bool LocationSet::SetMembership(Location location, bool is_member) {
  uint64_t& word =
      GetOrCreateChunk(location / kChunkLocationCount)[location % kChunkLocationCount / 64];
  const uint64_t bit = uint64_t{1} << location % 64;
  if (((word & bit) != 0) == is_member) return false;
  word ^= bit;
  count_ += is_member ? 1 : -1;
  return true;
}

}  // namespace petal::blockstore
