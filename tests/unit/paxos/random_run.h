#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "unit/paxos/test_group.h"

namespace petal::paxos {

// One seeded run: clients propose and read while faults are injected, then the faults are healed
// and the group must converge. At no time has more than a minority lost its storage.
class RandomRun {
 public:
  explicit RandomRun(uint64_t seed);

  // Returns the violations.
  std::vector<std::string> Run();
  uint64_t GetTraceHash() const { return group_.simulation.GetTraceHash(); }

 private:
  struct Replacement {
    TestNode* old_node;
    TestNode* new_node;
    bool is_done = false;
  };

  void IssueRequests();
  void Propose(TestNode& node);
  void Read(TestNode& node);
  void InjectFault();
  void PartitionNetwork();
  void DamageStorage(TestNode& node, StorageImage image);
  void StartReplacement(TestNode& node);
  void ContinueReplacement();
  void ClearRepairedDamage();
  void Heal();
  void ReportViolation(std::string violation);

  TestGroup group_;
  Random& random_;
  const size_t size_;
  // Every node that has not been removed.
  std::vector<TestNode*> nodes_;
  // The addresses of the nodes that have not voted since they lost storage.
  std::set<std::string> damaged_addresses_;
  // Identities that were restored over a later one. Such a node stays damaged even if it votes: the
  // promotion of the later identity may be in flight, and would remove it.
  std::set<uint64_t> superseded_ids_;
  std::map<std::string, StorageImage> images_;  // By address.
  std::set<std::pair<std::string, std::string>> down_links_;
  std::optional<Replacement> replacement_;
  uint64_t command_count_ = 0;
  uint64_t acknowledged_count_ = 0;
};

}  // namespace petal::paxos
