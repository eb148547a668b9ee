#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class CombinedExclusionTest : public Scenario {
 protected:
  CombinedExclusionTest() : Scenario({.storage_count = 3}, /*slot_count=*/6) {}

  bool HasSlowServer() {
    const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
    return std::ranges::count(status.problem_details(), "server_slow", &pb::ProblemInfo::kind) != 0;
  }
};

TEST_F(CombinedExclusionTest, SlowServerTakesTheSecondCopyIfTheGatewayCannotReachAnother) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  for (const SimulatedNode* node : cluster_.ListNodes()) {
    network_.SetLinkLatency("storage-2", node->GetName(), 50ms);
  }
  for (int count = 0; count < 100 && !HasSlowServer(); ++count) ASSERT_OK(WriteDisk());
  ASSERT_TRUE(HasSlowServer());
  network_.Partition({"storage-0"}, {"storage-1", "storage-2", "gateway-0", "gateway-1"});
  ASSERT_OK(WriteDisk());
}

}  // namespace
}  // namespace petal
