#include "unit/paxos/scenario.h"

#include <utility>

namespace petal::paxos {

void Scenario::TearDown() { EXPECT_THAT(group_->history.violations, testing::IsEmpty()); }

void Scenario::CreateGroup(size_t size, LogOptions options) {
  GetCoverageCounts().clear();
  group_ = std::make_unique<TestGroup>(/*seed=*/1, size, std::move(options));
}

void Scenario::StartGroup(size_t size, LogOptions options) {
  CreateGroup(size, std::move(options));
  for (TestNode& node : group_->nodes) node.Start();
  PETAL_CHECK(WaitForConvergence());
  RunFor(1s);
  leader_ = group_->FindLeader();
  followers_.clear();
  for (TestNode& node : group_->nodes) {
    if (&node != leader_) followers_.push_back(&node);
  }
}

bool Scenario::WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  return group_->simulation.RunUntil(predicate, timeout);
}

bool Scenario::WaitForConvergence() {
  return WaitUntil([this] { return group_->HasConverged(); }, 30s);
}

Duration Scenario::MeasureTimeUntil(absl::FunctionRef<bool()> predicate) {
  const Duration start = group_->simulation.GetElapsedTime();
  EXPECT_TRUE(WaitUntil(predicate));
  return group_->simulation.GetElapsedTime() - start;
}

Status Scenario::WaitForStatus(absl::FunctionRef<void(StatusCallback)> start) {
  auto outcome = std::make_shared<std::optional<Status>>();
  start([outcome](const Status& status) { *outcome = status; });
  EXPECT_FALSE(outcome->has_value()) << "the callback ran inside the call";
  if (!WaitUntil([&] { return outcome->has_value(); })) return absl::UnknownError("no outcome");
  return **outcome;
}

Status Scenario::Propose(TestNode& node, std::string command) {
  return WaitForStatus([&](StatusCallback on_done) {
    node.log->Propose(std::move(command),
                      [on_done = std::move(on_done)](const StatusOr<std::string>& result) mutable {
                        on_done(result.status());
                      });
  });
}

Status Scenario::ConfirmLeadership(TestNode& node) {
  return WaitForStatus(
      [&](StatusCallback on_done) { node.log->ConfirmLeadership(std::move(on_done)); });
}

Status Scenario::ReplaceMember(TestNode& node, const std::string& old_address,
                               const std::string& new_address) {
  return WaitForStatus([&](StatusCallback on_done) {
    node.log->ReplaceMember(old_address, new_address, std::move(on_done));
  });
}

void Scenario::Isolate(const TestNode& node) {
  group_->is_link_down = [&node](const TestNode& from, const TestNode& to) {
    return &from == &node || &to == &node;
  };
}

void Scenario::HealNetwork() {
  group_->is_link_down = nullptr;
  group_->is_message_dropped = nullptr;
}

}  // namespace petal::paxos
