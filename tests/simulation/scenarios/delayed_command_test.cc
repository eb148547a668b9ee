#include "protocol/channel.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

// A client abandons the connection of its first attempt, whose packets arrive after the retry.
class DelayedCommandTest : public Scenario {
 protected:
  void SendDelayedAttempt(const std::string& action, const std::string& fields) {
    SimulatedProcess& process = delayed_process_;
    Node& node = process.Emplace<Node>(process, process.GetNetwork(), cluster_.GetConfig().cluster,
                                       pb::ROLE_ADMIN, "admin");
    const auto channel =
        Channel::Connect(node, pb::ROLE_METADATA, cluster_.FindLeader()->GetAddress());
    simulation_.RunFor(100ms);
    ASSERT_TRUE(channel->IsEstablished());
    network_.BlockLink(process.GetHost(), cluster_.FindLeader()->GetName());
    pb::Request request;
    *request.mutable_admin() = MakeAdminRequest(action, fields);
    request.mutable_admin()->set_idempotency_key(1);
    channel->Call(request, 1s, [](const CallResult&) {});
    simulation_.RunFor(2s);
    channel->Close();
  }

  void DeliverAttempt() {
    network_.Heal();
    simulation_.RunFor(5s);
  }

 private:
  SimulatedProcess delayed_process_{simulation_, "delayed"};
};

TEST_F(DelayedCommandTest, DoesNotDeleteADiskAfterTheRetryWasRefused) {
  ASSERT_NO_FATAL_FAILURE(SendDelayedAttempt("delete_disk", "name: 'disk'"));
  ASSERT_FALSE(cluster_.CallAdmin("delete_disk", "name: 'disk'").ok());
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  DeliverAttempt();
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'disk'"));
}

TEST_F(DelayedCommandTest, DoesNotCreateADeletedSnapshotAgain) {
  const std::string fields = "disk: 'disk' snapshot: 'daily'";
  ASSERT_NO_FATAL_FAILURE(SendDelayedAttempt("create_snapshot", fields));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", fields));
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", fields));
  DeliverAttempt();
  EXPECT_EQ(cluster_.CallAdmin("delete_snapshot", fields).status().code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace petal
