#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class SharedDiskTest : public Scenario {
 protected:
  SharedDiskTest() : Scenario({.gateway_count = 3}) {}

  void KeepWriting(GatewayNode& gateway) {
    gateway.SubmitRequest("disk", {RequestKind::kWrite}, [this, &gateway](const Status&) {
      if (is_writing_) KeepWriting(gateway);
    });
  }

  bool is_writing_ = true;
};

TEST_F(SharedDiskTest, GatewayWithTheSlowestPathToTheLeaderGetsItsTurn) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-2' shared: true"));
  for (const MetadataNode& node : cluster_.GetMetadataNodes()) {
    network_.SetLinkLatency("gateway-2", node.GetName(), 5ms);
    // With slow changes of owner, a repeated request seldom finds the disk without a successor.
    network_.SetLinkLatency("storage-0", node.GetName(), 40ms);
  }
  KeepWriting(GetGateway(0));
  KeepWriting(GetGateway(1));
  for (int round = 0; round < 10; ++round) {
    simulation_.RunFor(300ms);
    ASSERT_OK(cluster_.RunRequest(GetGateway(2), "disk", {RequestKind::kWrite}, 500ms));
  }
  is_writing_ = false;
}

}  // namespace
}  // namespace petal
