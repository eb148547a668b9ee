#include "cli/output.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/units.h"
#include "cli/admin/format.h"
#include "protocol/problem_set.h"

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
  ProblemSet problems;
  for (int index = 0; index < 400; ++index) {
    status.add_gateways()->set_name("gateway-" + std::to_string(index));
    status.add_disks_at_risk("vm-" + std::to_string(index));
    problems.insert({.kind = ProblemKind::kServerDown, .node = "storage-" + std::to_string(index)});
  }
  EncodeProblems(problems, status);
  status.set_at_risk_disk_count(12500);
  status.set_repair_bytes_left(5 * kTiB);
  status.set_repair_bytes_per_second(kGiB);
  status.set_repair_seconds_left(5120);
  const std::string text = FormatStatus(status);
  EXPECT_THAT(text, testing::HasSubstr("5 TiB left at 1 GiB/s, about 85 min"));
  EXPECT_LE(std::ranges::count(text, '\n'), 24);
  EXPECT_THAT(text, testing::HasSubstr("12500: vm-0, vm-1, vm-2 and others"));
  EXPECT_THAT(text, testing::HasSubstr("0 of 400 connected"));
}

TEST(FormatStatusTest, NumerousProblemsDoNotHideAnotherKind) {
  ProblemSet problems = {{.kind = ProblemKind::kUpgradeUnfinished, .node = "storage-7"}};
  for (int index = 0; index < 12500; ++index) {
    problems.insert({.kind = ProblemKind::kDiskDegraded, .disk = "vm-" + std::to_string(index)});
  }
  pb::ClusterStatus status;
  EncodeProblems(problems, status);
  EXPECT_EQ(status.problem_details_size(), 101);
  const std::string text = FormatStatus(status);
  EXPECT_LE(std::ranges::count(text, '\n'), 24);
  EXPECT_THAT(text, testing::HasSubstr("warning: 12501 problems"));
  EXPECT_THAT(text, testing::HasSubstr("12496 more like this"));
  EXPECT_THAT(text, testing::HasSubstr("storage-7"));
}

}  // namespace
}  // namespace petal
