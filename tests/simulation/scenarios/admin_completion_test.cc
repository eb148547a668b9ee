// An administration request ends, and its work is done when it succeeds.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class AdminCompletionTest : public MirrorScenario {
 protected:
  AdminCompletionTest() : MirrorScenario({.metadata_count = 1, .storage_count = 2}) {}
};

TEST_F(AdminCompletionTest, ScrubSkipsAHungDevice) {
  right_->GetDrives().front()->SetHung(true);
  ASSERT_OK(WriteDisk());
  const pb::ScrubResult result = cluster_.CallAdmin("scrub_disk", "name: 'disk'").value().scrub();
  EXPECT_EQ(result.skipped_replica_count(), 2);
}

TEST_F(AdminCompletionTest, GatewaysKnowTheReplacementOfTheOnlyMetadataServer) {
  MetadataNode& old_node = cluster_.GetMetadataNodes().front();
  MetadataNode& new_node = cluster_.AddMetadataNode();
  network_.SetLinkLatency(old_node.GetName(), "gateway-0", 300ms);
  ASSERT_OK(cluster_.ReplaceMetadataNode(old_node, new_node));
  network_.ResetConnections(old_node.GetName());
  old_node.Kill();
  ASSERT_OK(CreateSnapshot("after"));
}

}  // namespace
}  // namespace petal
