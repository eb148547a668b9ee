#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "blockstore/byte_codec.h"

namespace petal::blockstore {

// A set of offsets below kSize.
class BlockMask {
 public:
  static constexpr uint32_t kSize = 512;

  // Returns the offsets [begin, end).
  static BlockMask MakeRange(uint32_t begin, uint32_t end) {
    BlockMask mask;
    for (uint32_t i = begin / 64; i * 64 < end; ++i) {
      mask.words_[i] = GetBitsBelow(end - i * 64) & ~GetBitsBelow(begin - std::min(begin, i * 64));
    }
    return mask;
  }

  bool Contains(uint32_t offset) const { return (words_[offset / 64] >> offset % 64 & 1) != 0; }
  void Add(uint32_t offset) { words_[offset / 64] |= uint64_t{1} << offset % 64; }
  void Remove(uint32_t offset) { words_[offset / 64] &= ~(uint64_t{1} << offset % 64); }
  bool IsEmpty() const {
    return std::ranges::all_of(words_, [](uint64_t word) { return word == 0; });
  }

  uint32_t CountBelow(uint32_t end) const {
    uint32_t count = 0;
    for (uint32_t i = 0; i * 64 < end; ++i) {
      count += std::popcount(words_[i] & GetBitsBelow(end - i * 64));
    }
    return count;
  }
  uint32_t GetCount() const { return CountBelow(kSize); }

  // Returns the lowest member at or above `begin`, or kSize.
  uint32_t FindNext(uint32_t begin) const {
    for (uint32_t i = begin / 64; i < kWordCount; ++i) {
      const uint64_t word = words_[i] & ~GetBitsBelow(begin - std::min(begin, i * 64));
      if (word != 0) return i * 64 + std::countr_zero(word);
    }
    return kSize;
  }

  // Returns the highest member plus 1, or 0.
  uint32_t FindEnd() const {
    for (uint32_t i = kWordCount; i-- > 0;) {
      if (words_[i] != 0) return i * 64 + std::bit_width(words_[i]);
    }
    return 0;
  }

  // Calls `function(offset)` for each member, ascending.
  template <typename Function>
  void ForEach(Function function) const {
    for (uint32_t i = 0; i < kWordCount; ++i) {
      for (uint64_t word = words_[i]; word != 0; word &= word - 1) {
        function(i * 64 + std::countr_zero(word));
      }
    }
  }

  friend BlockMask operator|(BlockMask left, const BlockMask& right) {
    for (uint32_t i = 0; i < kWordCount; ++i) left.words_[i] |= right.words_[i];
    return left;
  }
  friend BlockMask operator&(BlockMask left, const BlockMask& right) {
    for (uint32_t i = 0; i < kWordCount; ++i) left.words_[i] &= right.words_[i];
    return left;
  }
  friend BlockMask operator-(BlockMask left, const BlockMask& right) {
    for (uint32_t i = 0; i < kWordCount; ++i) left.words_[i] &= ~right.words_[i];
    return left;
  }
  friend bool operator==(const BlockMask&, const BlockMask&) = default;

  // The encoding is a bitmap of the full words, a bitmap of the mixed words, and the mixed words.
  uint32_t GetEncodedSize() const { return 2 + 8 * std::ranges::count_if(words_, IsMixed); }

  void Encode(ByteVector& output) const {
    uint8_t full_words = 0;
    uint8_t mixed_words = 0;
    for (uint32_t i = 0; i < kWordCount; ++i) {
      if (words_[i] == kFullWord) full_words |= 1 << i;
      if (IsMixed(words_[i])) mixed_words |= 1 << i;
    }
    AppendValues(output, full_words, mixed_words);
    for (const uint64_t word : words_) {
      if (IsMixed(word)) AppendValues(output, word);
    }
  }

  static BlockMask Decode(ByteReader& reader) {
    const auto full_words = reader.Read<uint8_t>();
    const auto mixed_words = reader.Read<uint8_t>();
    BlockMask mask;
    for (uint32_t i = 0; i < kWordCount; ++i) {
      if ((full_words >> i & 1) != 0) mask.words_[i] = kFullWord;
      if ((mixed_words >> i & 1) != 0) mask.words_[i] = reader.Read<uint64_t>();
    }
    return mask;
  }

 private:
  static constexpr uint32_t kWordCount = kSize / 64;
  static constexpr uint64_t kFullWord = ~uint64_t{0};

  static bool IsMixed(uint64_t word) { return word != 0 && word != kFullWord; }
  static uint64_t GetBitsBelow(uint32_t end) {
    return end >= 64 ? kFullWord : (uint64_t{1} << end) - 1;
  }

  std::array<uint64_t, kWordCount> words_ = {};
};

}  // namespace petal::blockstore
