#include "unit/paxos/checked_state_machine.h"

#include <fmt/format.h>

#include <utility>

namespace petal::paxos {

std::string CheckedStateMachine::GenerateCommand(uint64_t unique_id) {
  const std::string id = fmt::format("{};", unique_id);
  const std::string previous_id = std::exchange(previous_id_, id);
  return previous_id.empty() ? id : fmt::format("{}after {}", id, previous_id);
}

std::string CheckedStateMachine::ApplyCommand(std::string_view command) {
  const size_t index = commands_.size();
  if (index == history_.commands.size()) history_.commands.emplace_back(command);
  if (history_.commands[index] != command) {
    history_.violations.push_back(fmt::format("agreement: command {} is both '{}' and '{}'", index,
                                              history_.commands[index], command));
  }
  if (const size_t offset = command.find("after "); offset != std::string_view::npos) {
    if (index == 0 || !commands_.back().starts_with(command.substr(offset + 6))) {
      history_.violations.push_back(fmt::format("order: command {} is '{}'", index, command));
    }
  }
  commands_.emplace_back(command);
  return std::to_string(index);
}

std::string CheckedStateMachine::SaveSnapshot() const {
  std::string snapshot;
  for (const std::string& command : commands_) snapshot.append(command).push_back('\n');
  return snapshot;
}

void CheckedStateMachine::RestoreSnapshot(std::string_view snapshot) {
  const size_t previous_count = std::exchange(commands_, {}).size();
  while (!snapshot.empty()) {
    const size_t length = snapshot.find('\n');
    ApplyCommand(snapshot.substr(0, length));
    snapshot.remove_prefix(length + 1);
  }
  if (commands_.size() < previous_count || is_leader_) {
    history_.violations.emplace_back("a snapshot replaced a newer state, or that of a leader");
  }
}

void CheckedStateMachine::OnLeadershipChanged(bool is_leader) {
  if (std::exchange(is_leader_, is_leader) == is_leader) {
    history_.violations.push_back(fmt::format("OnLeadershipChanged({}) came twice", is_leader));
  }
  leadership_count_ += is_leader ? 1 : 0;
  previous_id_.clear();
}

}  // namespace petal::paxos
