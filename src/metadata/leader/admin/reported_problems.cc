#include "metadata/leader/admin/reported_problems.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace petal {
namespace {

constexpr size_t kMaxTextLength = 300;
constexpr int kExpiryHeartbeatCount = 10;

// The text reaches terminals, logs and the replicated events.
std::string SanitizeText(const std::string& text) {
  std::string result = text.substr(0, kMaxTextLength);
  std::ranges::replace_if(
      result, [](char each) { return !absl::ascii_isprint(each); }, '?');
  return result;
}

}  // namespace

std::optional<Problem> ReportedProblems::DecodeReport(const pb::Hello& peer,
                                                      const pb::ProblemReport& report) const {
  const ProblemDefinition* definition = FindProblemDefinition(report.kind());
  const DiskState* disk = context_.state.FindDisk(report.disk());
  if (definition == nullptr || definition->reporter != peer.role() ||
      (disk == nullptr && report.disk() != 0)) {
    return std::nullopt;
  }
  return Problem{.kind = definition->kind,
                 .node = peer.name(),
                 .device = SanitizeText(report.device()),
                 .disk = disk == nullptr ? "" : disk->record.name(),
                 .detail = SanitizeText(report.detail())};
}

void ReportedProblems::RecordHeartbeat(const ServerSession& session,
                                       const pb::ServerHeartbeat& heartbeat) {
  const pb::Hello& peer = session.channel->GetPeer();
  std::vector<Problem> problems;
  for (const pb::ProblemReport& report : heartbeat.problems()) {
    if (auto problem = DecodeReport(peer, report)) problems.push_back(*std::move(problem));
  }
  for (const pb::ServerHeartbeat::Store& store : heartbeat.stores()) {
    for (const pb::ProblemReport& report : store.problems()) {
      std::optional<Problem> problem = DecodeReport(peer, report);
      if (!problem) continue;
      problem->device = context_.state.stores.at(store.id()).record.label();
      problems.push_back(*std::move(problem));
    }
  }
  // A server may keep running after `server remove`.
  if (!session.removed_labels.empty() && context_.state.FindServer(peer.name()) != nullptr) {
    for (const std::string& label : session.removed_labels) {
      problems.push_back({.kind = ProblemKind::kDeviceUnusable,
                          .node = peer.name(),
                          .device = SanitizeText(label),
                          .detail = "it was removed from the cluster; format it to use it again"});
    }
  }
  ReplaceEntry({peer.name(), session.address}, std::move(problems));
}

void ReportedProblems::RecordHeartbeat(const GatewaySession& session,
                                       const pb::GatewayHeartbeat& heartbeat) {
  const auto& gateway_disks = context_.state.gateway_disks;
  std::vector<Problem> problems;
  for (const pb::ProblemReport& report : heartbeat.problems()) {
    const auto disks = gateway_disks.find(session.name);
    if (disks == gateway_disks.end() || !disks->second.contains(report.disk())) continue;
    std::optional<Problem> problem = DecodeReport(session.channel->GetPeer(), report);
    if (problem && problem->device.empty()) problems.push_back(*std::move(problem));
  }
  ReplaceEntry({session.name, std::to_string(session.shard_index)}, std::move(problems));
}

void ReportedProblems::ReplaceEntry(const Sender& sender, std::vector<Problem> problems) {
  if (problems.empty()) {
    entries_.erase(sender);
  } else {
    entries_[sender] = {context_.GetTime(), std::move(problems)};
  }
}

void ReportedProblems::AddProblems(ProblemSet& problems) {
  const Duration max_age = kExpiryHeartbeatCount * context_.node.GetTiming().heartbeat_interval;
  std::erase_if(entries_, [&](const auto& entry) {
    return context_.GetTime() - entry.second.time > max_age;
  });
  for (const auto& [sender, entry] : entries_) {
    problems.insert(entry.problems.begin(), entry.problems.end());
  }
}

}  // namespace petal
