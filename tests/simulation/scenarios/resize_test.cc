#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

using ResizeTest = Scenario;

TEST_F(ResizeTest, ReturnsOnceTheConnectedGatewaysHaveTheNewSize) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  GetGateway(1).Kill();
  network_.SetLinkLatency(cluster_.FindLeader()->GetName(), "gateway-0", 700ms);
  ASSERT_OK(
      cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", 2 * kDiskSize)));
  EXPECT_EQ(GetGateway(0).ListDisks().front()->GetSize(), 2 * kDiskSize);
}

}  // namespace
}  // namespace petal
