#include "metadata/leader/membership/state_proof.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "metadata/leader/admin/command_confirmation.h"
#include "metadata/recovery/surveyed_store.h"
#include "metadata/rules/command_witnesses.h"
#include "metadata/rules/store_relation.h"

namespace petal {
namespace {

constexpr Duration kCheckInterval = 25ms;
constexpr Duration kPingTimeout = 5s;

std::string JoinNames(const std::set<std::string>& names) {
  return JoinDescriptions({names.begin(), names.end()});
}

// Replaces "metadata-N" by the address with that index, unless a storage server has that name.
std::string ResolveMemberName(const LeaderContext& context, std::string name) {
  if (context.state.FindServer(name) != nullptr) return name;
  const std::vector<std::string>& addresses = context.node.cluster.metadata_addresses;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (name == fmt::format("metadata-{}", index)) return addresses[index];
  }
  return name;
}

}  // namespace

bool HasStoresAsBootWitnesses(const GlobalState& state, const paxos::ReplicatedLog& log) {
  return state.feature_level >= kFeatureLevelV06 && log.ListMembers().size() == 1 &&
         CountWitnessServers(state) >= kMinRedundantWitnessCount;
}

StateProof::StateProof(LeaderContext& context, const StoreMonitor& monitor, ServerSessions& servers,
                       GatewaySessions& gateways)
    : context_(context),
      log_(context.log.GetLog()),
      monitor_(monitor),
      servers_(servers),
      gateways_(gateways),
      needs_term_record_(!log_.IsProven() && HasStoresAsBootWitnesses(context.state, log_)) {
  context.is_disk_proven = [this](DiskId id) {
    return log_.IsProven() || (!needs_term_record_ && HasOwnerWitness(context_.state.disks.at(id)));
  };
  tasks_.Spawn(RunChecks());
  tasks_.Spawn(RecordTerm());
}

Task<> StateProof::RecordTerm() {
  if (!needs_term_record_) co_return;
  // The term enters the state's history with its first command.
  Status status = absl::UnavailableError("no command is committed");
  while (needs_term_record_ && !log_.IsProven()) {
    co_await Sleep(context_.node.loop, kCheckInterval);
    if (!status.ok()) status = co_await context_.log.Commit(pb::Command());
    if (!status.ok()) continue;
    const bool is_recorded = co_await RecordEpochOnWitnesses(context_, monitor_, servers_, 2);
    needs_term_record_ = !is_recorded;
  }
}

Task<> StateProof::RunChecks() {
  while (true) {
    co_await Sleep(context_.node.loop, kCheckInterval);
    if (std::exchange(round_, log_.GetProofRound()) != log_.GetProofRound() || log_.IsProven()) {
      answers_.clear();
      trusted_members_.clear();
    }
    if (log_.IsProven()) {
      if (log_.IsStoredOnAllVoters()) context_.log.AddWitnessStores(context_.state.last_store_id);
    } else if (HasEnoughWitnesses()) {
      MarkCovered("metadata.state_proven_by_stores");
      log_.MarkProven();
    } else {
      // Only a pending call shares its flag.
      std::erase_if(answers_, [](const auto& entry) {
        return !entry.first->IsOpen() || (!*entry.second && entry.second.use_count() == 1);
      });
      for (const auto& [address, session] : servers_.GetSessions()) PingSession(session.channel);
      for (const auto& [key, session] : gateways_.GetSessions()) PingSession(session.channel);
    }
  }
}

// A node follows one leader at a time, so the answer shows that it has followed no other since it
// registered.
void StateProof::PingSession(const std::shared_ptr<Channel>& channel) {
  std::shared_ptr<bool>& has_answered = answers_[channel];
  if (has_answered) return;
  has_answered = std::make_shared<bool>(false);
  channel->Call(MakePing(), kPingTimeout,
                [has_answered](const CallResult& result) { *has_answered = result.ok(); });
}

template <typename Session>
bool StateProof::IsWitness(const Session* session) const {
  if (session == nullptr || round_ != log_.GetProofRound()) return false;
  const auto answer = answers_.find(session->channel);
  return answer != answers_.end() && *answer->second;
}

// An unproven leader registers no new process of a gateway that has disks, so each of these has run
// since the state was last proven.
bool StateProof::HasOwnerWitness(const DiskState& disk) const {
  const auto is_witness = [&](const std::string& gateway) {
    return IsWitness(gateways_.FindSession(gateway, disk.record.id()));
  };
  return is_witness(disk.record.owner()) &&
         (disk.IsHandedOver() || std::ranges::all_of(disk.record.attachments(), is_witness));
}

std::set<std::string> StateProof::ListMissingServers() const {
  std::set<std::string> names;
  for (const auto& [id, store] : context_.state.stores) {
    // Its successor testifies instead, unless that may have joined after a lost change.
    const StoreId newest_id = *context_.state.server_stores.at(store.record.server()).rbegin();
    if (store.record.is_replaced() && IsWitnessStore(context_.state, newest_id)) continue;
    if (!IsWitness(servers_.FindSession(id))) names.insert(context_.state.GetServerOf(id).name());
  }
  return names;
}

std::set<std::string> StateProof::ListContradictingNodes() const {
  std::set<std::string> names = gateways_.ListContradictingGateways();
  for (const paxos::MemberStatus& member : log_.ListMembers()) {
    if (member.has_forked_log) names.insert(member.address);
  }
  return names;
}

Status StateProof::CheckNotContradicted() const {
  const std::set<std::string> nodes = ListContradictingNodes();
  return nodes.empty() ? context_.log.GetHaltReason() : MakeRollbackError(JoinNames(nodes));
}

std::set<std::string> StateProof::ListRestartedMembers() const {
  std::set<std::string> voters;
  std::set<std::string> restarted;
  for (const paxos::MemberStatus& member : log_.ListMembers()) {
    if (!member.is_reachable || !member.is_voter) continue;
    voters.insert(member.address);
    if (member.may_be_old_image) restarted.insert(member.address);
  }
  // The others have inherited the doubt from a member that has stopped since.
  return restarted.empty() ? voters : restarted;
}

bool StateProof::HasEnoughWitnesses() const {
  const GlobalState& state = context_.state;
  if (state.stores.empty() || !context_.log.GetHaltReason().ok() || needs_term_record_)
    return false;
  const size_t missing_count = ListMissingServers().size();
  if (missing_count == 0) return true;
  if (HasStoresAsBootWitnesses(state, log_)) {
    const paxos::MemberStatus member = log_.ListMembers().front();
    return !member.may_be_old_image ||
           (member.follows_clean_stop && missing_count == 1 && ListContradictingNodes().empty());
  }
  // Each command is then on a server that has kept running. Writes may be on the missing one alone.
  const auto has_restarted = [&](const auto& entry) {
    return state.unproven_epoch != 0 && entry.second.record.incarnation() >= state.unproven_epoch;
  };
  const auto lacks_witness = [&](const auto& entry) {
    const pb::DiskRecord& disk = entry.second.record;
    return (!disk.owner().empty() || !disk.attachments().empty()) && !HasOwnerWitness(entry.second);
  };
  return missing_count == 1 && state.feature_level >= kFeatureLevelV06 &&
         log_.GetVoterCount() > 1 && CountWitnessServers(state) >= kMinRedundantWitnessCount &&
         std::none_of(state.stores.begin(), state.stores.end(), has_restarted) &&
         std::none_of(state.disks.begin(), state.disks.end(), lacks_witness) &&
         ListContradictingNodes().empty();
}

Status StateProof::TakeTrustedMembers(pb::AdminRequest& request) {
  const std::vector<paxos::MemberStatus> members = log_.ListMembers();
  std::set<std::string> addresses;
  for (std::string& name : std::exchange(*request.mutable_trust_servers()->mutable_names(), {})) {
    name = ResolveMemberName(context_, std::move(name));
    if (!absl::StrContains(name, ':')) {
      request.mutable_trust_servers()->add_names(std::move(name));
      continue;
    }
    const auto member = std::ranges::find(members, name, &paxos::MemberStatus::address);
    if (member == members.end()) {
      return absl::NotFoundError(
          fmt::format("unknown metadata server {:?}; `petal status` lists them", name));
    }
    if (!member->is_reachable) {
      return absl::UnavailableError(fmt::format(
          "metadata server {} is unreachable, and only its present start can be trusted", name));
    }
    if (member->is_old_image && !log_.IsProven()) {
      return MakeRollbackError("the host of metadata server " + name);
    }
    addresses.insert(std::move(name));
  }
  if (log_.IsProven() || addresses.empty()) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(CheckNotContradicted());
  if (round_ != log_.GetProofRound()) {
    return absl::UnavailableError("a metadata server has just started");
  }
  trusted_members_.merge(addresses);
  if (!std::ranges::includes(trusted_members_, ListRestartedMembers())) return absl::OkStatus();
  MarkCovered("metadata.state_trusted");
  log_.MarkProven();
  context_.log.AddEvent(
      fmt::format("an operator trusted the metadata servers {}", JoinNames(trusted_members_)));
  return absl::OkStatus();
}

Status StateProof::AdmitRequest(const pb::AdminRequest& request) const {
  if (log_.IsProven() || request.has_get_status() || request.has_list_events() ||
      request.has_list_servers() || request.has_measure_load() || request.has_trust_servers()) {
    return absl::OkStatus();
  }
  PETAL_RETURN_IF_ERROR(CheckNotContradicted());
  return absl::UnavailableError(FormatProblem(DescribeProblem(DescribeWait())));
}

Problem StateProof::DescribeWait() const {
  std::vector<std::string> alternatives;
  std::set<std::string> unreachable;
  for (const paxos::MemberStatus& member : log_.ListMembers()) {
    if (!member.is_reachable) unreachable.insert(member.address);
  }
  if (!unreachable.empty()) alternatives.push_back("metadata server " + JoinNames(unreachable));
  std::set<std::string> servers = ListMissingServers();
  for (const auto& [address, session] : servers_.GetSessions()) {
    const std::string& name = session.channel->GetPeer().name();
    if (IsWitness(&session) && servers.erase(name) != 0) servers.insert("every device of " + name);
  }
  alternatives.push_back(servers.empty() ? "the storage servers" : JoinNames(servers));
  return {.kind = ProblemKind::kMetadataUnproven,
          .node = fmt::format("{}", fmt::join(ListRestartedMembers(), " ")),
          .detail = fmt::format("{}", fmt::join(alternatives, ", or for "))};
}

void StateProof::AddProblems(ProblemSet& problems) const {
  if (log_.IsProven()) return;
  // These are effects of the wait, and their remedies would give up data or attachments.
  std::erase_if(problems, [](const Problem& problem) {
    return problem.kind == ProblemKind::kDiskUnavailable ||
           problem.kind == ProblemKind::kGatewayDown;
  });
  problems.insert(DescribeWait());
  if (!ListContradictingNodes().empty()) problems.insert({ProblemKind::kMetadataRolledBack});
}

void StateProof::AddNotices(pb::AdminResponse& response) const {
  if (!log_.IsProven()) response.add_notices(FormatProblem(DescribeProblem(DescribeWait())));
}

}  // namespace petal
