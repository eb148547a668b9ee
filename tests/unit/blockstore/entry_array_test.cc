#include "blockstore/index/entry_array.h"

#include <gtest/gtest.h>

#include <random>

namespace petal::blockstore {
namespace {

ByteVector EncodeEntries(const EntryArray& array) {
  ByteVector bytes;
  array.ForEachChunk([&bytes](auto entries) { AppendArray(bytes, entries); });
  return bytes;
}

ByteVector EncodeEntries(const std::vector<IndexEntry>& entries) {
  ByteVector bytes;
  AppendArray<IndexEntry>(bytes, entries);
  return bytes;
}

TEST(EntryArrayTest, AgreesWithAVectorAtEverySize) {
  std::mt19937 random(1);
  EntryArray array;
  std::vector<IndexEntry> expected;
  int full_count = 0;
  for (uint32_t step = 0; step < 20'000; ++step) {
    const auto size = static_cast<uint32_t>(expected.size());
    const uint32_t index = random() % (size + 1);
    if (size == EntryArray::kMaxSize) {
      ++full_count;
      array.Truncate(index);
      expected.resize(index);
    } else if (index < size && random() % 4 == 0) {
      array.Erase(index);
      expected.erase(expected.begin() + index);
    } else {
      array.Insert(index, {step, ~step});
      expected.insert(expected.begin() + index, {step, ~step});
    }
    const ByteVector expected_bytes = EncodeEntries(expected);
    ASSERT_EQ(EncodeEntries(array), expected_bytes) << "step " << step;
    if (random() % 50 == 0) array = EntryArray(expected_bytes);
    if (random() % 50 == 0) array = EntryArray(array);
  }
  EXPECT_GT(full_count, 10);
}

TEST(EntryArrayTest, UniformArrayGetsChunksOnlyForAnotherEntry) {
  constexpr IndexEntry kLost = {IndexEntry::kLostLocation, 9};
  constexpr IndexEntry kData = {100, 1};
  for (const bool inserts : {false, true}) {
    const EntryArray original = EntryArray::MakeUniform(300, kLost.checksum);
    EntryArray array = original;
    array.Erase(5);
    array.Truncate(200);
    EXPECT_TRUE(array.IsUniform());
    std::vector<IndexEntry> expected(200, kLost);
    EXPECT_EQ(EncodeEntries(array), EncodeEntries(expected));
    if (inserts) {
      array.Insert(70, kData);
      expected.insert(expected.begin() + 70, kData);
    } else {
      EXPECT_EQ(array.Replace(70, kData), kLost);
      expected[70] = kData;
    }
    EXPECT_EQ(EncodeEntries(array), EncodeEntries(expected));
  }
}

}  // namespace
}  // namespace petal::blockstore
