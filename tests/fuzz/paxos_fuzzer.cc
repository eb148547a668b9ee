// The input lists messages that are injected into a group of three members while it is
// bootstrapped, chooses commands and replaces its leader. Each is a 16-bit time in milliseconds, a
// byte that selects the receiver, a 16-bit size and the serialized message. The seeds are the
// group's own.

#include <deque>

#include "blockstore/byte_codec.h"
#include "fuzz/driver.h"
#include "paxos/replicated_log.h"
#include "simulation/environment/simulated_paxos_storage.h"
#include "simulation/environment/simulated_process.h"

namespace petal::fuzz {
namespace {

constexpr size_t kMemberCount = 3;
constexpr size_t kStepCount = 12;
constexpr std::chrono::milliseconds kStepDuration{100};

struct TestMember final : paxos::StateMachine {
  TestMember(Simulation& simulation, char address) : process(simulation, {address}) {}

  std::string ApplyCommand(std::string_view command) override { return state = command; }
  std::string SaveSnapshot() const override { return state; }
  void RestoreSnapshot(std::string_view snapshot) override { state = snapshot; }
  void OnLeadershipChanged(bool) override {}

  std::string state;
  SimulatedPaxosStorage storage;
  SimulatedProcess process;
  paxos::ReplicatedLog* log = nullptr;
};

class Group final : private paxos::Transport {
 public:
  Group() {
    for (size_t index = 0; index < kMemberCount; ++index) {
      Start(members_.emplace_back(simulation_, 'a' + index));
    }
  }

  void Deliver(Duration delay, size_t index, std::string message) {
    simulation_.Schedule(delay,
                         [&member = members_[index % kMemberCount], message = std::move(message)] {
                           if (member.log != nullptr) member.log->ReceiveMessage(message);
                         });
  }

  // Returns the messages that the members sent, each as an input.
  std::vector<std::string> Run() {
    for (size_t step = 0; step < kStepCount; ++step) {
      simulation_.RunFor(kStepDuration);
      for (TestMember& member : members_) {
        if (member.log == nullptr || !member.log->IsLeader()) continue;
        member.log->Propose("command", [](const auto&) {});
        if (step == 6) member.log->TransferLeadership();
      }
      if (step != 4 && step != 8) continue;
      TestMember& member = members_[step % kMemberCount];
      member.process.Crash(CrashKind::kPowerLoss);
      if (step == 8) member.storage.Wipe();
      member.process.Restart();
      Start(member);
    }
    return std::move(sent_messages_);
  }

 private:
  void Start(TestMember& member) {
    SimulatedProcess& process = member.process;
    auto log = paxos::ReplicatedLog::Start(process, process.Adopt(member.storage.Open(process)),
                                           *this, member,
                                           {.address = process.GetHost(),
                                            .addresses = {"a", "b", "c"},
                                            .election_timeout = 100ms,
                                            .snapshot_interval = 2,
                                            .history_check_timeout = 100ms,
                                            .page_bytes = 64});
    member.log = log.ok() ? &process.Adopt(*std::move(log)) : nullptr;
  }

  void SendMessage(const std::string& address, std::string message) override {
    if (address.size() != 1) return;
    const auto index = static_cast<uint8_t>(address[0] - 'a');
    blockstore::ByteVector header;
    blockstore::AppendValues(header, static_cast<uint16_t>(simulation_.GetElapsedTime() / 1ms),
                             index, static_cast<uint16_t>(message.size()));
    sent_messages_.push_back(std::string(AsStringView(header)) + message);
    Deliver(2ms, index, std::move(message));
  }

  Simulation simulation_{1};
  std::vector<std::string> sent_messages_;
  std::deque<TestMember> members_;
};

}  // namespace

std::vector<std::string> GenerateSeeds() { return Group().Run(); }

void RunInput(ByteSpan input) {
  Group group;
  for (blockstore::ByteReader reader(input); reader.GetRemainingSize() > 0;) {
    const Duration time = reader.Read<uint16_t>() * 1ms % (kStepCount * kStepDuration);
    const auto index = reader.Read<uint8_t>();
    const size_t size = reader.Read<uint16_t>();
    const ByteSpan message = reader.ReadBytes(std::min(size, reader.GetRemainingSize()));
    group.Deliver(time, index, std::string(AsStringView(message)));
  }
  group.Run();
}

}  // namespace petal::fuzz
