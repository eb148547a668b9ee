#include "base/parse.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace petal {
namespace {

TEST(ParseSizeTest, EveryUnitIsBinary) {
  for (const char* text : {"200G", "200g", "200GB", "200GiB", "200 GiB", "204800M"}) {
    EXPECT_EQ(ParseSize(text).value_or(0), 200 * kGiB) << text;
  }
  EXPECT_EQ(ParseSize("4k").value_or(0), 4096);
  EXPECT_EQ(ParseSize("4096").value_or(0), 4096);
  EXPECT_EQ(ParseSize("512B").value_or(0), 512);
  EXPECT_EQ(ParseSize("1.5T").value_or(0), 1536 * kGiB);
  EXPECT_EQ(ParseSize("9007199254740993").value_or(0), 9007199254740993);
}

TEST(ParseSizeTest, RejectsMalformedAndOverflowingText) {
  for (const char* text : {"", "G", ".", "-1G", "1,5G", "1.2.3G", "1e3", "10X", "10Gi B", "10bb",
                           "8192P", "99999999999999999999999999999999999999999"}) {
    EXPECT_THAT(GetMessage(ParseSize(text).status()),
                testing::HasSubstr(std::string("'") + text + "'"));
  }
}

TEST(FormatSizeTest, UsesTheLargestUnit) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(4096), "4 KiB");
  EXPECT_EQ(FormatSize(kMiB - 1), "1 MiB");
  EXPECT_EQ(FormatSize(1536 * kGiB), "1.5 TiB");
}

TEST(ParseDurationTest, ParsesUnits) {
  EXPECT_EQ(ParseDuration("500ms").value_or(0s), 500ms);
  EXPECT_EQ(ParseDuration("1.5").value_or(0s), 1500ms);
  EXPECT_EQ(ParseDuration("10m").value_or(0s), 10min);
  for (const char* text : {"", "s", "-1s", "5 days", "9999999999h"}) {
    EXPECT_FALSE(ParseDuration(text).ok()) << text;
  }
}

TEST(FormatDurationTest, IsTheInverseOfParseDuration) {
  for (const char* text : {"0s", "7ns", "250us", "1500ms", "90s", "10min", "2h"}) {
    EXPECT_EQ(FormatDuration(ParseDuration(text).value_or(1ns)), text);
  }
}

}  // namespace
}  // namespace petal
