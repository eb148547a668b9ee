#include "metadata/homes.h"

#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace petal {
namespace {

// Each character of `servers` and `racks` is one slot. Returns each segment's offset as a digit.
std::string FormatOffsets(std::string_view servers, std::string_view racks) {
  const ThirdHomes homes(servers.size(), [&](uint32_t slot) {
    return SlotLocation{static_cast<uint32_t>(servers[slot]), static_cast<uint32_t>(racks[slot])};
  });
  std::string offsets;
  for (uint32_t segment = 0; segment < servers.size(); ++segment) {
    offsets += std::to_string(homes.GetOffset(segment));
  }
  return offsets;
}

TEST(ThirdHomesTest, UsesTheNextSlotOnAnotherServer) {
  EXPECT_EQ(FormatOffsets("ABCD", "1111"), "2222");
  EXPECT_EQ(FormatOffsets("ABAC", "1111"), "3232");
  EXPECT_EQ(FormatOffsets("ABABABAC", "11111111"), "76543232");
}

TEST(ThirdHomesTest, FindsNoHomeAmongTwoServers) {
  EXPECT_EQ(FormatOffsets("ABAB", "1212"), "0000");
}

TEST(ThirdHomesTest, PrefersAThirdRackOnlyWithinTheWindow) {
  EXPECT_EQ(FormatOffsets("ABCDEFGH", "12312312"), "22222243");
  EXPECT_EQ(FormatOffsets("ABCDEFGH", "12121213"), "22243232");
}

}  // namespace
}  // namespace petal
