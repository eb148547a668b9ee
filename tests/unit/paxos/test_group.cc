#include "unit/paxos/test_group.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace petal::paxos {
namespace {

std::string MakeAddress(size_t index) { return {static_cast<char>('a' + index)}; }

}  // namespace

TestNode::TestNode(TestGroup& group, LogOptions options)
    : group(group), options(std::move(options)), process(group.simulation, this->options.address) {}

void TestNode::Start() {
  if (!process.IsRunning()) process.Restart();
  is_refusing = false;
  Storage& open_storage = process.Adopt(storage.Open(process));
  state_machine = &process.Emplace<CheckedStateMachine>(group.history);
  auto started = ReplicatedLog::Start(process, open_storage, *this, *state_machine, options);
  PETAL_CHECK(started.ok());
  log = &process.Adopt(*std::move(started));
}

void TestNode::Crash(CrashKind kind) {
  if (!IsRunning()) return;
  process.Crash(kind);
  is_refusing = kind == CrashKind::kKill;
  state_machine = nullptr;
  log = nullptr;
}

void TestNode::RestartFrom(StorageImage image) {
  Crash();
  storage.RestoreImage(std::move(image));
  Start();
}

MemberState TestNode::GetStoredState() const {
  MemberState state;
  PETAL_CHECK(state.ParseFromString(storage.CopyImage().member_state));
  return state;
}

std::string TestNode::DescribeState() const {
  const MemberState state = GetStoredState();
  std::string members;
  for (const MemberStatus& member : log->ListMembers()) members += member.address;
  return fmt::format("{}: members={} leader={} is_voter={} boot={} chosen={} promised={}.{}",
                     options.address, members, log->GetLeaderAddress(), IsVoter(),
                     state.history().boot_count(), state.chosen_slot(),
                     state.promised().configuration_version(), state.promised().round());
}

void TestNode::SendMessage(const std::string& address, std::string message) {
  group.Transmit(*this, group.FindNode(address), message);
}

TestGroup::TestGroup(uint64_t seed, size_t size, LogOptions options)
    : simulation(seed), options_(std::move(options)) {
  spdlog::set_level(spdlog::level::err);
  std::vector<std::string> addresses(size);
  for (size_t index = 0; index < size; ++index) addresses[index] = MakeAddress(index);
  while (nodes.size() < size) AddNode(addresses);
}

TestNode& TestGroup::AddNode(std::vector<std::string> addresses) {
  LogOptions options = options_;
  options.address = MakeAddress(nodes.size());
  options.addresses = std::move(addresses);
  return nodes.emplace_back(*this, std::move(options));
}

TestNode* TestGroup::FindLeader() {
  const auto is_leader = [](TestNode& node) { return node.IsLeader() && !node.process.IsPaused(); };
  if (std::ranges::count_if(nodes, is_leader) != 1) return nullptr;
  return &*std::ranges::find_if(nodes, is_leader);
}

bool TestGroup::HasConverged() {
  return FindLeader() != nullptr && std::ranges::all_of(nodes, [this](const TestNode& node) {
           return !node.IsRunning() ||
                  (node.IsVoter() &&
                   node.state_machine->GetCommands().size() == history.commands.size());
         });
}

void TestGroup::Transmit(TestNode& from, TestNode& to, const std::string& message) {
  ++message_count;
  max_message_bytes = std::max(max_message_bytes, message.size());
  if (is_link_down && is_link_down(from, to)) return;
  if (is_message_dropped) {
    Message parsed;
    PETAL_CHECK(parsed.ParseFromString(message));
    if (is_message_dropped(from, to, parsed)) return;
  }
  Random& random = simulation.GetRandom();
  if (random.DrawChance(faults.loss_probability)) return;
  if (to.is_refusing && from.is_refusal_reported) {
    from.process.StartTimer(
        faults.max_delay, [&from, &to] { from.log->ReportConnectionRefused(to.options.address); });
  }
  do {
    const bool is_late = random.DrawChance(faults.long_delay_probability);
    Deliver(to, message, random.DrawDuration(faults.min_delay, is_late ? 3s : faults.max_delay));
  } while (random.DrawChance(faults.duplication_probability));
}

void TestGroup::Deliver(TestNode& to, std::string message, Duration delay) {
  // A message in flight outlives crashes of both its sender and its receiver.
  simulation.Schedule(delay, [&to, message = std::move(message)]() mutable {
    if (!to.IsRunning()) return;
    to.process.StartTimer(Duration::zero(),
                          [&to, message = std::move(message)] { to.log->ReceiveMessage(message); });
  });
}

}  // namespace petal::paxos
