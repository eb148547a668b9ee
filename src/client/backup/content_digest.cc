#include "client/backup/content_digest.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <charconv>

#include "base/units.h"

namespace petal {
namespace {

bool IsZeroBlock(std::string_view block) {
  static constexpr std::array<char, kBlockSize> kZeroBlock{};
  return block == std::string_view(kZeroBlock.data(), block.size());
}

}  // namespace

StatusOr<ContentDigest> ContentDigest::Parse(std::string_view text) {
  constexpr size_t kWordLength = 16;
  ContentDigest digest;
  if (text.size() == 2 * kWordLength) {
    std::from_chars(text.data(), text.data() + kWordLength, digest.high, 16);
    std::from_chars(text.data() + kWordLength, text.data() + text.size(), digest.low, 16);
  }
  if (digest.Format() == text) return digest;
  return absl::InternalError(fmt::format("invalid digest {:?}", text));
}

std::string ContentDigest::Format() const { return fmt::format("{:016x}{:016x}", high, low); }

void ContentDigest::ToggleBlocks(uint64_t offset, std::string_view data) {
  std::string padded_block;
  for (size_t position = 0; position < data.size(); position += kBlockSize) {
    std::string_view block = data.substr(position, kBlockSize);
    if (IsZeroBlock(block)) continue;
    if (block.size() < kBlockSize)
      block = padded_block.assign(block).append(kBlockSize - block.size(), '\0');
    const XXH128_hash_t hash =
        XXH3_128bits_withSeed(block.data(), block.size(), (offset + position) / kBlockSize);
    low ^= hash.low64;
    high ^= hash.high64;
  }
}

std::vector<std::string_view> ListNonzeroRuns(std::string_view data) {
  std::vector<std::string_view> runs;
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    const std::string_view block = data.substr(offset, kBlockSize);
    if (IsZeroBlock(block)) continue;
    if (!runs.empty() && runs.back().end() == block.begin()) {
      runs.back() = {runs.back().begin(), block.end()};
    } else {
      runs.push_back(block);
    }
  }
  return runs;
}

}  // namespace petal
