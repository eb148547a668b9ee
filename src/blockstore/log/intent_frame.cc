#include "blockstore/log/intent_frame.h"

#include <algorithm>

namespace petal::blockstore {
namespace {

uint32_t ComputeSectorChecksum(const Superblock& superblock, uint32_t position, ByteSpan sector) {
  const uint64_t seed = superblock.GetChecksumSeed() +
                        (uint64_t{superblock.intent_rings.generation} << 32 | position);
  return static_cast<uint32_t>(ComputeChecksum(seed, sector.subspan(sizeof(uint32_t))));
}

}  // namespace

uint32_t GetFrameBlockCount(size_t payload_size) {
  return std::max<uint64_t>(kMinFrameBlockCount,
                            DivideRoundingUp(payload_size, kSectorsPerBlock * kSectorPayloadSize));
}

size_t GetPayloadSize(size_t log_tail_size, size_t block_count) {
  return sizeof(Commit) + sizeof(uint32_t) + log_tail_size +
         block_count * (sizeof(Location) + kBlockSize);
}

void EncodePayload(const IntentFrame& frame, ByteVector& payload) {
  payload.clear();
  AppendValues(payload, frame.commit, static_cast<uint32_t>(frame.blocks.size()));
  AppendBytes(payload, frame.log_tail);
  for (const FrameBlock& block : frame.blocks) {
    AppendValues(payload, block.location);
    AppendBytes(payload, block.bytes);
  }
}

std::optional<CommitBlock> DecodePayload(ByteSpan payload, BlockRepairs& blocks) {
  ByteReader reader(payload);
  const auto commit = reader.Read<Commit>();
  const auto block_count = reader.Read<uint32_t>();
  const ByteSpan log_tail = reader.ReadBytes(commit.end.position % kLogPayloadSize);
  if (!reader.IsValid() || payload.size() < GetPayloadSize(log_tail.size(), block_count)) {
    return std::nullopt;
  }
  for (uint32_t i = 0; i < block_count; ++i) {
    BlockBytes& block = blocks[reader.Read<Location>()];
    std::ranges::copy(reader.ReadBytes(kBlockSize), block.begin());
  }
  return CommitBlock{commit, ByteVector(log_tail.begin(), log_tail.end())};
}

void EncodeSectors(const Superblock& superblock, uint32_t position, uint64_t batch_number,
                   ByteSpan payload, MutableByteSpan blocks) {
  SectorHeader header = {
      .count = static_cast<uint16_t>(DivideRoundingUp(payload.size(), kSectorPayloadSize)),
      .batch_number = batch_number};
  const auto sector_count = static_cast<uint16_t>(blocks.size() / kSectorSize);
  for (; header.index < sector_count; ++header.index) {
    const MutableByteSpan sector = blocks.subspan(header.index * kSectorSize, kSectorSize);
    const ByteSpan part = payload.first(std::min(payload.size(), kSectorPayloadSize));
    payload = payload.subspan(part.size());
    const auto header_end = std::ranges::copy(GetStructBytes(header), sector.begin()).out;
    std::fill(std::copy(part.begin(), part.end(), header_end), sector.end(), 0);
    const uint32_t checksum =
        ComputeSectorChecksum(superblock, position + header.index / kSectorsPerBlock, sector);
    std::ranges::copy(GetStructBytes(checksum), sector.begin());
  }
}

std::optional<SectorHeader> DecodeSector(const Superblock& superblock, uint32_t position,
                                         ByteSpan sector) {
  const auto header = LoadStruct<SectorHeader>(sector);
  if (header.checksum != ComputeSectorChecksum(superblock, position, sector)) return std::nullopt;
  return header;
}

}  // namespace petal::blockstore
