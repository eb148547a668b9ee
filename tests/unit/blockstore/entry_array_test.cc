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
    ByteVector expected_bytes;
    AppendArray<IndexEntry>(expected_bytes, expected);
    ASSERT_EQ(EncodeEntries(array), expected_bytes) << "step " << step;
    if (random() % 50 == 0) array = EntryArray(expected_bytes);
    if (random() % 50 == 0) array = EntryArray(array);
  }
  EXPECT_GT(full_count, 10);
}

}  // namespace
}  // namespace petal::blockstore
