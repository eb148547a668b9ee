#include "simulation/checker/durability_checker.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

// Checks a write of blocks 0 and 1, of which each is durable on the listed servers.
Status CheckCopies(int required_copy_count, const std::vector<std::vector<size_t>>& servers,
                   int reachable_count = 0) {
  const Simulation simulation(1);
  History history(simulation);
  const DiskRequest request{RequestKind::kWrite, 0, 2 * kBlockSize};
  const RequestId id = history.BeginRequest(history.OpenSession("gateway", "disk"), request);
  DurabilityChecker checker;
  checker.SetRequiredCopyCount(required_copy_count);
  checker.SetServerCounter([=](const std::string&, Duration) { return reachable_count; });
  std::vector<uint8_t> data(kBlockSize);
  for (size_t block = 0; block < servers.size(); ++block) {
    FillWritePattern(id, block * kBlockSize, data);
    for (const size_t server : servers[block]) checker.RecordDurableBlock(server, data);
  }
  checker.CheckWrite(history, id, request, {}, {});
  return checker.GetViolation();
}

TEST(DurabilityCheckerTest, RequiresEveryBlockOnEnoughDistinctServers) {
  EXPECT_TRUE(CheckCopies(1, {{0}, {1}}).ok());
  EXPECT_FALSE(CheckCopies(1, {{0}, {}}).ok());
  EXPECT_TRUE(CheckCopies(2, {{0, 1}, {1, 2}}).ok());
  EXPECT_FALSE(CheckCopies(2, {{0, 1}, {1, 1}}).ok());
}

TEST(DurabilityCheckerTest, AcceptsOneCopyOnlyOnTheLastReachableServer) {
  EXPECT_TRUE(CheckCopies(1, {{0}, {0}}, /*reachable_count=*/1).ok());
  EXPECT_FALSE(CheckCopies(1, {{0, 1}, {0}}, /*reachable_count=*/2).ok());
  EXPECT_TRUE(CheckCopies(1, {{0, 1}, {0, 2}}, /*reachable_count=*/3).ok());
}

TEST(DurabilityCheckerTest, AcceptsAnOverwriteOnlyIfItHasEveryCopyItself) {
  const Simulation simulation(1);
  History history(simulation);
  const History::SessionId session = history.OpenSession("gateway", "disk");
  const DiskRequest request{RequestKind::kWrite};
  const RequestId id = history.BeginRequest(session, request);
  const RequestId overwrite = history.BeginRequest(session, request);
  const auto check_copies = [&](const std::vector<RequestId>& content_by_server) {
    DurabilityChecker checker;
    checker.SetRequiredCopyCount(2);
    std::vector<uint8_t> data(kBlockSize);
    for (size_t server = 0; server < content_by_server.size(); ++server) {
      FillWritePattern(content_by_server[server], 0, data);
      checker.RecordDurableBlock(server, data);
    }
    checker.CheckWrite(history, id, request, {&overwrite, 1}, {});
    return checker.GetViolation();
  };
  EXPECT_TRUE(check_copies({overwrite, overwrite}).ok());
  EXPECT_FALSE(check_copies({overwrite}).ok());
  EXPECT_FALSE(check_copies({id, overwrite}).ok());
}

}  // namespace
}  // namespace petal
