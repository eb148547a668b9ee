#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "paxos/messages.pb.h"
#include "paxos/replicated_log.h"
#include "simulation/environment/simulated_paxos_storage.h"
#include "simulation/environment/simulated_process.h"
#include "unit/paxos/checked_state_machine.h"

namespace petal::paxos {

class TestGroup;

// One member, its process and its storage. Its address is its index as a letter, from "a".
struct TestNode final : Transport {
  TestNode(TestGroup& group, LogOptions options);

  void Start();
  // After kKill, senders are told that their connection was refused.
  void Crash(CrashKind kind = CrashKind::kPowerLoss);
  // Crashes the node, and starts it from `image`.
  void RestartFrom(StorageImage image);
  bool IsRunning() const { return log != nullptr; }
  bool IsVoter() const { return IsRunning() && log->IsVoter(); }
  bool IsLeader() const { return IsRunning() && log->IsLeader(); }
  MemberState GetStoredState() const;
  // For a failure message. The node must be running.
  std::string DescribeState() const;

  void SendMessage(const std::string& address, std::string message) override;

  TestGroup& group;
  LogOptions options;
  SimulatedPaxosStorage storage;
  SimulatedProcess process;
  bool is_refusing = false;
  bool is_refusal_reported = true;
  // Null while crashed.
  CheckedStateMachine* state_machine = nullptr;
  ReplicatedLog* log = nullptr;
};

struct NetworkFaults {
  Duration min_delay = 100us;
  Duration max_delay = 200us;
  double loss_probability = 0;
  double duplication_probability = 0;
  // Of a delay of up to 3 s.
  double long_delay_probability = 0;
};

// Paxos members on a simulated clock, joined by a network that the test controls.
class TestGroup {
 public:
  using LinkFilter = std::function<bool(const TestNode& from, const TestNode& to)>;
  using MessageFilter = std::function<bool(TestNode& from, TestNode& to, const Message& message)>;

  // Creates the nodes without starting them.
  TestGroup(uint64_t seed, size_t size, LogOptions options = {});

  // Adds a node that is not a member, without starting it.
  TestNode& AddNode(std::vector<std::string> addresses);
  TestNode& FindNode(const std::string& address) { return nodes[address[0] - 'a']; }
  // Returns null unless exactly one node that is not paused leads.
  TestNode* FindLeader();
  // Whether there is a leader, and every running node votes and has applied every command.
  bool HasConverged();

  void Transmit(TestNode& from, TestNode& to, const std::string& message);
  void Deliver(TestNode& to, std::string message, Duration delay);

  Simulation simulation;
  GlobalHistory history;
  NetworkFaults faults;
  // A message is dropped if either returns true.
  LinkFilter is_link_down;
  MessageFilter is_message_dropped;
  uint64_t message_count = 0;
  size_t max_message_bytes = 0;
  std::deque<TestNode> nodes;

 private:
  LogOptions options_;
};

}  // namespace petal::paxos
