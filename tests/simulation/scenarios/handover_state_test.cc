// A gateway's handover during an outage or a command.

#include "client/saved_client.pb.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class HandoverStateTest : public Scenario {
 protected:
  void PauseFollowers() {
    const MetadataNode* const leader = cluster_.FindLeader();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      if (&node != leader) node.Pause();
    }
  }
};

// As behind a router that sends ICMP errors, connections are silent and new ones fail at once.
TEST_F(HandoverStateTest, UnreachableServersPreventNoHandover) {
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    node.Pause();
    network_.RefuseConnections(node.GetName());
  }
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kRead, 0, kDiskSize}));
  simulation_.RunFor(1s);
  GetGateway(0).StartHandover();
  simulation_.RunFor(5s);
  EXPECT_TRUE(HasReached("handover.completed"));
}

TEST_F(HandoverStateTest, SuccessorKeepsTheHoldOfADetach) {
  // A GatewayNode has no endpoints, and so cannot report that a disk is unused.
  SimulatedProcess process(simulation_, "gateway-2");
  ClientOptions options{
      .cluster = cluster_.GetConfig().cluster, .name = process.GetHost(), .instance_id = 1};
  const std::unique_ptr<Client> client = Client::Start(process, process.GetNetwork(), options);
  client->SetEndpointCallback([](const std::string& /*name*/) {
    pb::Endpoint endpoint;
    endpoint.set_lists_clients(true);
    return endpoint;
  });
  ASSERT_TRUE(simulation_.RunUntil([&] { return client->CheckSavable().ok(); }, 5s));
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'unused' size_bytes: 4096"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'unused' gateway: 'gateway-2'"));

  // The timeout of 0 s leaves the command pending.
  cluster_.CallAdmin("detach_unused_disk", "name: 'unused' gateway: 'gateway-2'", 0s).IgnoreError();
  ASSERT_TRUE(simulation_.RunUntil([&] { return client->GetHeldNames().contains("unused"); }, 5s));
  PauseFollowers();
  simulation_.RunFor(3s);
  ASSERT_TRUE(client->GetHeldNames().contains("unused"));

  options.is_successor = true;
  const std::unique_ptr<Client> successor = Client::Start(process, process.GetNetwork(), options);
  pb::SavedClient saved;
  ASSERT_OK(client->CheckSavable());
  client->SaveState(saved);
  ASSERT_OK(successor->RestoreState(saved));
  ASSERT_NE(successor->FindDisk("unused"), nullptr);
  EXPECT_TRUE(successor->GetHeldNames().contains("unused"));
}

}  // namespace
}  // namespace petal
