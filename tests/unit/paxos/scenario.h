#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/coverage.h"
#include "unit/paxos/test_group.h"

namespace petal::paxos {

// The fixture of the scripted tests. It fails a test that violates agreement.
class Scenario : public testing::Test {
 protected:
  void TearDown() override;

  void CreateGroup(size_t size, LogOptions options = {});
  // Creates and starts a group, and waits until it has converged.
  void StartGroup(size_t size, LogOptions options = {});

  // The roles at the end of StartGroup, which later elections do not change.
  TestNode& GetLeader() { return *leader_; }
  TestNode& GetFollower(size_t index) { return *followers_.at(index); }

  void RunFor(Duration duration) { group_->simulation.RunFor(duration); }
  [[nodiscard]] bool WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout = 10s);
  [[nodiscard]] bool WaitForConvergence();
  // Returns the time until `predicate` holds, which it must within 10 s.
  Duration MeasureTimeUntil(absl::FunctionRef<bool()> predicate);

  // Each waits for the outcome, and returns Unknown if there is none within 10 s.
  Status Propose(TestNode& node, std::string command);
  Status ConfirmLeadership(TestNode& node);
  Status ReplaceMember(TestNode& node, const std::string& old_address,
                       const std::string& new_address);

  // Cuts every link to and from `node`, and restores all others.
  void Isolate(const TestNode& node);
  void HealNetwork();

  static uint64_t GetMemberId(const TestNode& node) {
    return node.GetStoredState().history().member_id();
  }

  std::unique_ptr<TestGroup> group_;

 private:
  Status WaitForStatus(absl::FunctionRef<void(StatusCallback)> start);

  TestNode* leader_ = nullptr;
  std::vector<TestNode*> followers_;
};

}  // namespace petal::paxos
