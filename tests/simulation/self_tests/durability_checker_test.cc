#include "simulation/checker/durability_checker.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

// Checks a write of blocks 0 and 1, of which each is durable on the listed servers.
Status CheckCopies(int required_copy_count, const std::vector<std::vector<size_t>>& servers) {
  const Simulation simulation(1);
  History history(simulation);
  const DiskRequest request{RequestKind::kWrite, 0, 2 * kBlockSize};
  const RequestId id = history.BeginRequest(history.OpenSession("gateway", "disk"), request);
  DurabilityChecker checker;
  checker.SetRequiredCopyCount(required_copy_count);
  std::vector<uint8_t> data(kBlockSize);
  for (size_t block = 0; block < servers.size(); ++block) {
    FillWritePattern(id, block * kBlockSize, data);
    for (const size_t server : servers[block]) checker.RecordDurableBlock(server, data);
  }
  checker.CheckWrite(history, id, request);
  return checker.GetViolation();
}

TEST(DurabilityCheckerTest, RequiresEveryBlockOnEnoughDistinctServers) {
  EXPECT_TRUE(CheckCopies(1, {{0}, {1}}).ok());
  EXPECT_FALSE(CheckCopies(1, {{0}, {}}).ok());
  EXPECT_TRUE(CheckCopies(2, {{0, 1}, {1, 2}}).ok());
  EXPECT_FALSE(CheckCopies(2, {{0, 1}, {1, 1}}).ok());
}

}  // namespace
}  // namespace petal
