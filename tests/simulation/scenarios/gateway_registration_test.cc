// Races between the registrations of gateway processes, and the leader's cleanup.

#include "protocol/channel.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class GatewayRegistrationTest : public Scenario {
 protected:
  // The leader confirms its leadership and then commits, each in one such round trip.
  static constexpr Duration kPaxosRoundTrip = 40ms;

  // A process that registers as a gateway once, and answers pings.
  struct Registrant {
    Registrant(GatewayRegistrationTest& test, const std::string& host, const std::string& name)
        : process(test.simulation_, host),
          node{process, process.GetNetwork(), test.cluster_.GetConfig().cluster, pb::ROLE_GATEWAY,
               name},
          channel(Channel::Connect(node, pb::ROLE_METADATA, test.leader_->GetAddress())) {
      test.simulation_.RunFor(10ms);
    }

    void Register(uint64_t instance) {
      pb::Request request;
      request.mutable_register_gateway()->set_name(node.name);
      request.mutable_register_gateway()->set_instance(instance);
      request.mutable_register_gateway()->set_shard_count(1);
      channel->Call(request, 1min, [this](const CallResult& answer) { result = answer.status(); });
    }

    SimulatedProcess process;
    Node node;
    Status result = absl::UnknownError("unanswered");
    std::shared_ptr<Channel> channel;
  };

  GatewayRegistrationTest() : Scenario({.cluster = {.timing = {.election_timeout = 3s}}}) {}

  void SetUp() override {
    Scenario::SetUp();
    leader_ = cluster_.FindLeader();
    network_.GetOptions().max_retransmit_delay = 1ms;
    for (const MetadataNode& follower : cluster_.GetMetadataNodes()) {
      network_.SetLinkLatency(leader_->GetName(), follower.GetName(), kPaxosRoundTrip / 2);
      network_.SetLinkLatency(follower.GetName(), leader_->GetName(), kPaxosRoundTrip / 2);
    }
  }

  MetadataNode* leader_ = nullptr;
};

TEST_F(GatewayRegistrationTest, DelayedRegistrationDoesNotReplaceTheRunningProcess) {
  Registrant exited(*this, "exited", "gateway-0");
  exited.Register(/*instance=*/2);
  simulation_.RunFor(1ms);
  exited.process.Pause();
  simulation_.RunFor(5s);
  ASSERT_FALSE(GetGateway(0).ListDisks().empty());
  ASSERT_OK(WriteDisk());
}

TEST_F(GatewayRegistrationTest, DelayedPingAnswerDoesNotReplaceAProcessThatIsBeingCommitted) {
  Registrant exited(*this, "exited", "gateway-1");
  Registrant successor(*this, "successor", "gateway-1");
  GetGateway(1).Kill();
  exited.Register(/*instance=*/2);
  simulation_.RunFor(kPaxosRoundTrip / 2);
  network_.BlockLink("exited", leader_->GetName());
  simulation_.RunFor(2 * kPaxosRoundTrip);
  exited.process.Pause();

  successor.Register(/*instance=*/4);
  simulation_.RunFor(kPaxosRoundTrip * 3 / 2);
  network_.UnblockLink("exited", leader_->GetName());
  simulation_.RunFor(1s);
  ASSERT_OK(successor.result);
  EXPECT_TRUE(successor.channel->IsOpen());
  EXPECT_TRUE(HasReached("metadata.late_registration"));
}

TEST_F(GatewayRegistrationTest, CleanupDoesNotForgetAGatewayThatIsRegistering) {
  // A library client is forgotten only by a leader that has led for some seconds.
  simulation_.RunFor(5s);
  Registrant client(*this, "client", "library-client");
  client.Register(/*instance=*/2);
  simulation_.RunFor(kPaxosRoundTrip * 7 / 4);
  // On resumption the command is applied, and the overdue cleanup runs before the session exists.
  leader_->Pause();
  simulation_.RunFor(1200ms);
  leader_->Start();
  simulation_.RunFor(1s);
  ASSERT_OK(client.result);
  EXPECT_TRUE(client.channel->IsOpen());
}

}  // namespace
}  // namespace petal
