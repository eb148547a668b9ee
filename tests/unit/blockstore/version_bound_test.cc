#include "blockstore/version_bound.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

TEST(VersionBoundTest, IsExactForRecentGenerationsAndSmallSequences) {
  for (const Version version :
       {Version(), Version{1, 1}, Version{2048, 65535}, Version{70000, 0}}) {
    for (const Generation age : {0, 1, 2047})
      EXPECT_EQ(DecodeVersionBound(EncodeVersionBound(version), version.generation + age), version);
  }
}

TEST(VersionBoundTest, RoundsLargeSequencesUp) {
  for (int shift = 0; shift < 48; ++shift) {
    for (const uint64_t factor : {65534, 65535, 65536}) {
      for (const int offset : {-1, 0, 1}) {
        const Version version = {7, (factor << shift) + offset};
        const Version bound = DecodeVersionBound(EncodeVersionBound(version), 7);
        EXPECT_GE(bound, version);
        if (shift >= 30) continue;
        EXPECT_LE(bound, (Version{7, version.sequence + version.sequence / 32767}));
      }
    }
  }
}

TEST(VersionBoundTest, RoundsOldGenerationsUp) {
  const Version version = {3, 100};
  for (const Generation max_generation : {2051U, 5000U, UINT32_MAX})
    EXPECT_GT(DecodeVersionBound(EncodeVersionBound(version), max_generation), version);
}

}  // namespace
}  // namespace petal
