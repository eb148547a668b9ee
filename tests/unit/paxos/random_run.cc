#include "unit/paxos/random_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace petal::paxos {
namespace {

constexpr int kStepCount = 400;
constexpr size_t kMaxNodeCount = 12;

size_t DrawGroupSize(uint64_t seed) { return Random(~seed).DrawOneOf<size_t>({1, 3, 3, 3, 5, 5}); }

LogOptions DrawOptions(uint64_t seed) {
  Random random(seed + 1);
  LogOptions options;
  options.election_timeout = random.DrawOneOf<Duration>({100ms, 150ms, 350ms});
  options.snapshot_interval = random.DrawOneOf<uint64_t>({2, 10, 50, 4096});
  options.page_bytes = random.DrawOneOf<size_t>({100, 500, kMiB});
  return options;
}

}  // namespace

RandomRun::RandomRun(uint64_t seed)
    : group_(seed, DrawGroupSize(seed), DrawOptions(seed)),
      random_(group_.simulation.GetRandom()),
      size_(group_.nodes.size()) {
  group_.faults.max_delay = random_.DrawOneOf<Duration>({200us, 5ms, 30ms});
  group_.faults.loss_probability = random_.DrawOneOf({0.0, 0.02, 0.2});
  group_.faults.duplication_probability = random_.DrawOneOf({0.0, 0.1});
  group_.faults.long_delay_probability = random_.DrawOneOf({0.0, 0.03});
  group_.is_link_down = [this](const TestNode& from, const TestNode& to) {
    return down_links_.contains({from.options.address, to.options.address});
  };
  for (TestNode& node : group_.nodes) {
    node.storage.SetLatency(100us, random_.DrawOneOf<Duration>({1ms, 10ms, 60ms}));
    node.Start();
    nodes_.push_back(&node);
  }
}

std::vector<std::string> RandomRun::Run() {
  const double fault_probability = random_.DrawOneOf({0.05, 0.15, 0.4});
  for (int step = 0; step < kStepCount && group_.history.violations.empty(); ++step) {
    IssueRequests();
    ContinueReplacement();
    group_.simulation.RunFor(random_.DrawDuration(0ms, random_.DrawOneOf<Duration>({2ms, 100ms})));
    ClearRepairedDamage();
    if (random_.DrawChance(fault_probability)) InjectFault();
  }
  if (group_.history.violations.empty()) Heal();
  return group_.history.violations;
}

void RandomRun::ReportViolation(std::string violation) {
  group_.history.violations.push_back(std::move(violation));
}

void RandomRun::IssueRequests() {
  for (TestNode* node : nodes_) {
    if (!node->IsLeader()) continue;
    // Requests to a paused leader arrive when it resumes.
    for (uint64_t count = random_.DrawBelow(4); count > 0; --count) {
      node->process.StartTimer(random_.DrawDuration(0ms, 1ms), [this, node] {
        random_.DrawChance(0.6) ? Propose(*node) : Read(*node);
      });
    }
  }
}

void RandomRun::Propose(TestNode& node) {
  const std::string command = node.state_machine->GenerateCommand(++command_count_);
  node.log->Propose(command, [this, command](const StatusOr<std::string>& result) {
    if (!result.ok()) return;
    ++acknowledged_count_;
    // The history only grows, and every member must end with all of it.
    if (group_.history.commands.at(std::stoul(*result)) != command) {
      ReportViolation(fmt::format("durability: '{}' is not at index {}", command, *result));
    }
  });
}

void RandomRun::Read(TestNode& node) {
  const size_t expected_count = group_.history.commands.size();
  node.log->ConfirmLeadership([this, &node, expected_count](const Status& status) {
    const size_t count = node.state_machine->GetCommands().size();
    if (count >= expected_count) return;
    MarkCovered("test.stale_leader_read");
    if (status.ok()) ReportViolation(fmt::format("read: {} of {} commands", count, expected_count));
  });
}

void RandomRun::InjectFault() {
  TestNode* leader = group_.FindLeader();
  TestNode& node =
      leader != nullptr && random_.DrawChance(0.4) ? *leader : *random_.DrawElement(nodes_);
  switch (random_.DrawBelow(16)) {
    case 0:
      return node.Crash(random_.DrawOneOf({CrashKind::kKill, CrashKind::kPowerLoss}));
    case 1:
      node.Crash();
      return node.Start();
    case 2:
      return node.process.Pause();
    case 3:
    case 4:
      return PartitionNetwork();
    case 5:
      return DamageStorage(node, {});
    case 6:
      images_[node.options.address] = node.storage.CopyImage();
      return;
    case 7:
      return DamageStorage(node, images_[node.options.address]);
    case 8:
      return StartReplacement(node);
    case 9:
      if (node.IsRunning() && !node.process.IsPaused()) node.log->TransferLeadership();
      return;
    case 10:
      if (!random_.DrawChance(0.2)) return;
      for (TestNode* each : nodes_) each->Crash();
      return;
    case 11:
    case 12:
      return down_links_.clear();
    default:
      for (TestNode* each : nodes_) {
        if (random_.DrawChance(0.8)) each->IsRunning() ? each->process.Resume() : each->Start();
      }
  }
}

void RandomRun::PartitionNetwork() {
  down_links_.clear();
  const bool is_arbitrary = random_.DrawChance(0.3);
  const bool is_one_way = random_.DrawChance(0.3);
  const uint64_t side_bits = random_.DrawBits();
  const auto get_side = [&](const TestNode* node) {
    return (side_bits >> (node->options.address[0] - 'a')) & 1;
  };
  for (const TestNode* from : nodes_) {
    for (const TestNode* to : nodes_) {
      const bool is_cut =
          is_one_way ? get_side(from) < get_side(to) : get_side(from) != get_side(to);
      if (is_arbitrary ? random_.DrawChance(0.3) : is_cut) {
        down_links_.emplace(from->options.address, to->options.address);
      }
    }
  }
}

void RandomRun::DamageStorage(TestNode& node, StorageImage image) {
  if (!damaged_addresses_.contains(node.options.address) &&
      damaged_addresses_.size() >= size_ / 2) {
    return;
  }
  damaged_addresses_.insert(node.options.address);
  // An old image is detected only by a peer that answers, so this boot waits for all of them.
  const bool is_empty = image.member_state.empty();
  node.options.history_check_timeout = is_empty ? LogOptions().history_check_timeout : 1h;
  node.is_refusal_reported = is_empty;
  const uint64_t replaced_id = node.GetStoredState().history().member_id();
  node.RestartFrom(std::move(image));
  const uint64_t restored_id = node.GetStoredState().history().member_id();
  if (restored_id != replaced_id) superseded_ids_.insert(restored_id);
}

void RandomRun::ClearRepairedDamage() {
  for (TestNode* node : nodes_) {
    if (!node->IsVoter()) continue;
    if (!superseded_ids_.contains(node->GetStoredState().history().member_id())) {
      damaged_addresses_.erase(node->options.address);
    }
    node->options.history_check_timeout = LogOptions().history_check_timeout;
    node->is_refusal_reported = true;
  }
}

void RandomRun::StartReplacement(TestNode& node) {
  if (replacement_ || group_.nodes.size() >= kMaxNodeCount) return;
  std::vector<std::string> addresses;
  addresses.reserve(nodes_.size());
  for (const TestNode* each : nodes_) addresses.push_back(each->options.address);
  TestNode& new_node = group_.AddNode(std::move(addresses));
  new_node.Start();
  nodes_.push_back(&new_node);
  replacement_ = {&node, &new_node};
}

void RandomRun::ContinueReplacement() {
  if (!replacement_) return;
  TestNode& old_node = *replacement_->old_node;
  if (replacement_->is_done) {
    old_node.Crash();
    damaged_addresses_.erase(old_node.options.address);
    std::erase(nodes_, &old_node);
    replacement_.reset();
  } else if (TestNode* leader = group_.FindLeader(); leader != nullptr) {
    leader->log->ReplaceMember(old_node.options.address, replacement_->new_node->options.address,
                               [this, &old_node](const Status& status) {
                                 if (!replacement_ || replacement_->old_node != &old_node) return;
                                 replacement_->is_done |= status.ok();
                               });
  }
}

void RandomRun::Heal() {
  down_links_.clear();
  group_.faults = {};
  for (TestNode* node : nodes_) node->IsRunning() ? node->process.Resume() : node->Start();
  const uint64_t previous_count = acknowledged_count_;
  for (Duration elapsed = 0s; elapsed < 30s; elapsed += 100ms) {
    ContinueReplacement();
    if (acknowledged_count_ == previous_count) IssueRequests();
    group_.simulation.RunFor(100ms);
    if (!replacement_ && acknowledged_count_ > previous_count && group_.HasConverged()) return;
  }
  ReportViolation("liveness: no convergence within 30 s of healing");
  for (const TestNode* node : nodes_) ReportViolation(node->DescribeState());
}

}  // namespace petal::paxos
