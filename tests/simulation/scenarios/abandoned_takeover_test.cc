#include "protocol/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// The parameter is the index of the gateway that a later command forces the disk to.
class AbandonedTakeoverTest : public Scenario, public ::testing::WithParamInterface<size_t> {
 protected:
  AbandonedTakeoverTest() : Scenario({.gateway_count = 3}) {}

  Status RunLaterTakeover() {
    const std::string fields =
        fmt::format("name: 'disk' gateway: 'gateway-{}' force: true", GetParam());
    return GetStatus(cluster_.CallAdmin("attach_disk", fields, 1s));
  }

  SimulatedProcess client_{simulation_, "client"};
};

TEST_P(AbandonedTakeoverTest, DoesNotFenceTheOwnerOfALaterTakeover) {
  Node& node = client_.Emplace<Node>(client_, client_.GetNetwork(), cluster_.GetConfig().cluster,
                                     pb::ROLE_ADMIN, "admin");
  const auto channel =
      Channel::Connect(node, pb::ROLE_METADATA, cluster_.FindLeader()->GetAddress());
  simulation_.RunFor(100ms);
  ASSERT_TRUE(channel->IsEstablished());
  GetGateway(1).Pause();
  pb::Request request;
  *request.mutable_admin() =
      MakeAdminRequest("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true");
  request.mutable_admin()->set_idempotency_key(1);
  channel->Call(request, 100ms, [](const CallResult&) {});
  simulation_.RunFor(100ms);
  channel->Close();

  ASSERT_OK(RunLaterTakeover());
  GetGateway(1).Start();
  simulation_.RunFor(5s);
  ASSERT_OK(WriteDisk(GetParam()));
}

TEST_P(AbandonedTakeoverTest, TakeoverWhoseClientStillWaitsSucceeds) {
  GetGateway(1).Pause();
  // The request stays pending after the timeout.
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 100ms)
      .IgnoreError();
  ASSERT_OK(RunLaterTakeover());
  GetGateway(1).Start();
  simulation_.RunFor(5s);
  ASSERT_OK(WriteDisk(1));
}

INSTANTIATE_TEST_SUITE_P(Gateways, AbandonedTakeoverTest, ::testing::Values(0U, 2U));

}  // namespace
}  // namespace petal
