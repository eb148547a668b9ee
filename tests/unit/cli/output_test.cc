#include "cli/output.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "cli/admin/format.h"

namespace petal {
namespace {

TEST(ConvertToJsonTest, WritesNumbersAsNumbersAndIncludesDefaults) {
  pb::DiskInfo disk;
  disk.set_size_bytes((uint64_t{1} << 60) + 1);
  disk.add_attachments("gateway-0");
  disk.add_snapshots()->set_name("monday");
  const Json document = ConvertToJson(disk);
  EXPECT_EQ(document["size_bytes"].dump(), "1152921504606846977");
  EXPECT_EQ(document["epoch"].dump(), "0");
  EXPECT_EQ(document["segments"].dump(), "[]");
  EXPECT_EQ(document["attachments"].dump(), R"(["gateway-0"])");
  EXPECT_EQ(document["snapshots"][0]["name"], "monday");
}

TEST(FormatTableTest, AlignsColumns) {
  EXPECT_EQ(FormatTable({{"A", "B", "C"}, {"long", "", "x"}}), "A     B  C\nlong  -  x\n");
}

TEST(FormatStatusTest, FitsOneScreenForALargeCluster) {
  pb::ClusterStatus status;
  for (int index = 0; index < 400; ++index) {
    status.add_gateways()->set_name("gateway-" + std::to_string(index));
    status.add_disks_at_risk("vm-" + std::to_string(index));
    status.add_problems("Server storage-" + std::to_string(index) + " is down.");
  }
  const std::string text = FormatStatus(status);
  EXPECT_LE(std::ranges::count(text, '\n'), 24);
  EXPECT_THAT(text, testing::HasSubstr("vm-4, and 395 more"));
  EXPECT_THAT(text, testing::HasSubstr("0 of 400 connected"));
}

}  // namespace
}  // namespace petal
