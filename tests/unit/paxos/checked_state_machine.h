#pragma once

#include <string>
#include <vector>

#include "paxos/replicated_log.h"

namespace petal::paxos {

// The one sequence of commands that all members must apply, and the violations seen so far.
struct GlobalHistory {
  std::vector<std::string> commands;
  std::vector<std::string> violations;
};

// Appends each command to a list, and checks that list against the global history. The result of
// a command is its index. Commands contain no newline.
class CheckedStateMachine final : public StateMachine {
 public:
  explicit CheckedStateMachine(GlobalHistory& history) : history_(history) {}

  std::string ApplyCommand(std::string_view command) override;
  std::string SaveSnapshot() const override;
  void RestoreSnapshot(std::string_view snapshot) override;
  void OnLeadershipChanged(bool is_leader) override;

  const std::vector<std::string>& GetCommands() const { return commands_; }
  uint64_t GetLeadershipCount() const { return leadership_count_; }

  // Returns a new command. Once applied, it must directly follow the previous command that this
  // leadership generated.
  std::string GenerateCommand(uint64_t unique_id);

 private:
  GlobalHistory& history_;
  std::vector<std::string> commands_;
  bool is_leader_ = false;
  uint64_t leadership_count_ = 0;
  std::string previous_id_;
};

}  // namespace petal::paxos
