#include "blockstore/device_format.h"

#include <fmt/core.h>
#include <xxhash.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Selects SSE2, AVX2 or AVX-512 at run time.
#endif

#include <algorithm>

namespace petal::blockstore {
namespace {

constexpr size_t kCommitLinksOffset = kLogPayloadOffset + kMaxTailSizeBeforeLinks;

// The first 8 bytes of `bytes` hold the checksum of the rest.
uint64_t StoreChecksum(uint64_t seed, MutableByteSpan bytes) {
  const uint64_t checksum = ComputeChecksum(seed, bytes.subspan(sizeof(uint64_t)));
  std::ranges::copy(GetStructBytes(checksum), bytes.begin());
  return checksum;
}

bool HasValidChecksum(uint64_t seed, ByteSpan bytes) {
  return LoadStruct<uint64_t>(bytes) == ComputeChecksum(seed, bytes.subspan(sizeof(uint64_t)));
}

void FillBlock(ByteSpan header, ByteSpan payload, MutableByteSpan block) {
  std::ranges::fill(block, 0);
  std::copy(header.begin(), header.end(), block.begin());
  std::copy(payload.begin(), payload.end(), block.begin() + kLogPayloadOffset);
}

}  // namespace

std::string Superblock::FormatUuid() const {
  return fmt::format("{:016x}{:016x}", uuid[0], uuid[1]);
}

uint64_t ComputeChecksum(uint64_t seed, ByteSpan bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint32_t ComputeDataChecksum(SegmentId segment, uint64_t block, ByteSpan data) {
  const std::array<uint64_t, 3> input = {ComputeChecksum(0, data),
                                         uint64_t{segment.disk} << 32 | segment.index, block};
  return static_cast<uint32_t>(ComputeChecksum(0, GetStructBytes(input)));
}

void EncodeSuperblock(const Superblock& superblock, MutableByteSpan block) {
  FillBlock(GetStructBytes(superblock), {}, block);
  StoreChecksum(0, block.first(kSectorSize));
}

std::optional<Superblock> DecodeSuperblock(ByteSpan block) {
  const auto superblock = LoadStruct<Superblock>(block);
  if (superblock.magic != kSuperblockMagic || !HasValidChecksum(0, block.first(kSectorSize))) {
    return std::nullopt;
  }
  return superblock;
}

void EncodeCommit(const Superblock& superblock, const Commit& commit, ByteSpan log_tail,
                  MutableByteSpan block, CommitMode mode, const OverflowLinks& overflow_links) {
  FillBlock(GetStructBytes(commit), log_tail, block);
  if (log_tail.size() <= kMaxTailSizeBeforeLinks)
    std::ranges::copy(GetStructBytes(overflow_links), &block[kCommitLinksOffset]);
  block.back() = static_cast<uint8_t>(mode);
  StoreChecksum(superblock.GetChecksumSeed(), block);
}

std::optional<Commit> DecodeCommit(const Superblock& superblock, ByteSpan block) {
  if (!HasValidChecksum(superblock.GetChecksumSeed(), block)) return std::nullopt;
  return LoadStruct<Commit>(block);
}

OverflowLinks GetOverflowLinks(ByteSpan commit_block) {
  if (LoadStruct<Commit>(commit_block).end.position % kLogPayloadSize > kMaxTailSizeBeforeLinks)
    return {};
  return LoadStruct<OverflowLinks>(commit_block.subspan(kCommitLinksOffset));
}

uint64_t EncodeLogBlock(uint64_t chain, const LogBlockHeader& header, ByteSpan payload,
                        MutableByteSpan block) {
  FillBlock(GetStructBytes(header), payload, block);
  return StoreChecksum(chain, block);
}

std::optional<LogBlockHeader> DecodeLogBlock(uint64_t chain, ByteSpan block) {
  if (!HasValidChecksum(chain, block)) return std::nullopt;
  return LoadStruct<LogBlockHeader>(block);
}

uint64_t FollowLogChain(ByteSpan blocks, uint64_t& chain) {
  uint64_t count = 0;
  for (; count < blocks.size() / kBlockSize; ++count) {
    const auto header = DecodeLogBlock(chain, blocks.subspan(count * kBlockSize, kBlockSize));
    if (!header.has_value()) break;
    chain = header->checksum;
  }
  return count;
}

}  // namespace petal::blockstore
