// A gateway keeps its watermarks in host memory until the global state has recorded them.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class GatewayWatermarkTest : public MirrorScenarioWithServers<2> {
 protected:
  size_t CountStoredArrays() { return GetGateway(0).GetWatermarkStore().LoadArrays().size(); }
};

TEST_F(GatewayWatermarkTest, ArrayOfADetachedDiskIsRemoved) {
  ASSERT_EQ(CountStoredArrays(), 1);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  simulation_.RunFor(3s);
  EXPECT_EQ(CountStoredArrays(), 0);
}

TEST_F(GatewayWatermarkTest, DeposedOwnerKeepsItsArrayUntilALeaderHasRecordedIt) {
  left_->PowerOff();
  right_->PowerOff();
  GetGateway(0).Pause();
  cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'").IgnoreError();
  GetGateway(0).Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetGateway(0).ListDisks().empty(); }, 10s));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  simulation_.RunFor(10s);
  EXPECT_EQ(CountStoredArrays(), 1);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  simulation_.RunFor(10s);
  EXPECT_EQ(CountStoredArrays(), 0);
}

TEST_F(GatewayWatermarkTest, LeaderThatRefusesTheGatewayDoesNotEraseItsArray) {
  GetGateway(0).Kill();
  left_->PowerOff();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  for (const size_t index : {0, 1}) cluster_.GetMetadataNodes()[index].Start();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  ASSERT_FALSE(GetGateway(0).IsReady());
  EXPECT_EQ(CountStoredArrays(), 1);
}

TEST_F(GatewayWatermarkTest, SuccessorStoresTheWatermarksThatItsPredecessorHasErased) {
  const std::string expected = GetGateway(0).GetWatermarkStore().LoadArrays().at(0).DebugString();
  GetGateway(0).GetWatermarkStore().RemoveAllArrays();
  GetGateway(0).StartHandover();
  simulation_.RunFor(3s);
  ASSERT_EQ(CountStoredArrays(), 1);
  EXPECT_EQ(GetGateway(0).GetWatermarkStore().LoadArrays()[0].DebugString(), expected);
}

}  // namespace
}  // namespace petal
