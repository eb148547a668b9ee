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

TEST_F(ResizeTest, ServersWithoutAPathToTheLeaderAcceptTheNewBlocks) {
  constexpr uint64_t kNewSize = 2 * kDiskSize + 512;
  for (const StorageNode& node : cluster_.GetStorageNodes()) cluster_.PartitionFromMetadata(node);
  ASSERT_EQ(
      cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kNewSize), 50ms)
          .status()
          .code(),
      StatusCode::kDeadlineExceeded);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk",
                                {RequestKind::kWrite, kDiskSize, kNewSize - kDiskSize}, 200ms));
}

}  // namespace
}  // namespace petal
