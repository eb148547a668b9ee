#include "metadata/leader/membership/state_proof.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/coverage.h"
#include "metadata/leader/admin/command_confirmation.h"
#include "metadata/leader/admin/request_keys.h"
#include "metadata/leader/sessions/node_queries.h"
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

bool IsLibraryClient(const GlobalState& state, const std::string& name) {
  const auto gateway = state.gateways.find(name);
  return gateway != state.gateways.end() && gateway->second.uri_template().empty();
}

// Omits library clients.
std::vector<std::string> ListDaemonGateways(const GlobalState& state) {
  std::vector<std::string> names;
  for (const auto& [name, gateway] : state.gateways) {
    if (!IsLibraryClient(state, name)) names.push_back(name);
  }
  return names;
}

// Returns the gateways that could have written `disk` in a lost history, and "" if it has no owner.
std::vector<std::string> ListPossibleWriters(const GlobalState& state, const DiskState& disk) {
  std::vector<std::string> names = {disk.record.owner()};
  if (!disk.IsHandedOver() || IsLibraryClient(state, disk.record.owner()))
    names.insert(names.end(), disk.record.attachments().begin(), disk.record.attachments().end());
  return names;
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
    return log_.IsProven() || MayReconfigureDisk(context_.state.disks.at(id));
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

Task<bool> StateProof::RecordProof() {
  std::set<std::string> names;
  for (const auto& [id, store] : context_.state.stores) {
    if (IsWitnessStore(context_.state, id) && IsWitness(servers_.FindSession(id)))
      names.insert(context_.state.GetServerOf(id).name());
  }
  if (names.empty()) co_return true;
  if (!has_proof_command_) {
    const Status status = co_await context_.log.Commit(pb::Command());
    if (!status.ok()) co_return false;
    has_proof_command_ = true;
  }
  co_return co_await RecordEpochOnWitnesses(context_, monitor_, servers_,
                                            std::min<size_t>(names.size(), 2));
}

Task<> StateProof::RunChecks() {
  while (true) {
    co_await Sleep(context_.node.loop, kCheckInterval);
    if (std::exchange(round_, log_.GetProofRound()) != log_.GetProofRound() || log_.IsProven()) {
      answers_.clear();
      trusted_members_.clear();
      has_proof_command_ = false;
    }
    if (log_.IsProven()) {
      if (log_.IsStoredOnAllVoters()) context_.log.AddWitnessStores(context_.state.last_store_id);
      continue;
    }
    bool is_proven = HasEnoughWitnesses();
    if (is_proven && !log_.IsProvenUnlessMoved() &&
        !HasStoresAsBootWitnesses(context_.state, log_)) {
      const bool is_recorded = co_await RecordProof();
      is_proven = is_recorded && !log_.IsProven() && HasEnoughWitnesses();
    }
    if (is_proven) {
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
  return std::ranges::all_of(ListPossibleWriters(context_.state, disk), is_witness);
}

bool StateProof::MayReconfigureDisk(const DiskState& disk) const {
  // ListMissingOwners omits a library client, so a member's copy must not rely on it as a witness.
  return !needs_term_record_ && HasOwnerWitness(disk) &&
         (log_.IsProvenUnlessMoved() || !IsLibraryClient(context_.state, disk.record.owner()));
}

std::set<std::string> StateProof::ListMissingOwners(bool is_matched) const {
  std::set<std::string> names;
  for (const auto& [id, disk] : context_.state.disks) {
    if (disk.record.owner().empty() && disk.record.attachments().empty()) continue;
    for (const std::string& gateway : ListPossibleWriters(context_.state, disk)) {
      if (IsWitness(gateways_.FindSession(gateway, id))) continue;
      if (is_matched && (gateway.empty() || IsLibraryClient(context_.state, gateway) ||
                         gateways_.HasInheritedHistory(gateway)))
        continue;
      names.insert(gateway);
    }
  }
  return names;
}

bool StateProof::MayHaveForgottenChange(const pb::StoreRecord& store) const {
  const Epoch unproven_epoch = context_.state.unproven_epoch;
  if (unproven_epoch == 0 || store.trusted_since() < unproven_epoch) return false;
  // Its host remembers what a copy of a member has told it.
  const ServerSession* session = servers_.FindSession(store.id());
  return !log_.IsProvenUnlessMoved() || session == nullptr ||
         !session->host_witnessed_uuids.contains(store.uuid());
}

// With two storage servers, a copy that an operator has trusted may have informed only the missing
// one, and the gateways that were connected to it. This state need not list any of those.
bool StateProof::NeedsGatewayWitness() const {
  const GlobalState& state = context_.state;
  if (CountWitnessServers(state) >= kMinRedundantWitnessCount) return false;
  return std::ranges::none_of(ListDaemonGateways(state), [&](const std::string& name) {
    return IsWitness(gateways_.FindSession(name, /*disk=*/0)) ||
           gateways_.HasInheritedHistory(name);
  });
}

std::set<std::string> StateProof::ListMissingServers() const {
  std::set<std::string> names;
  for (const auto& [id, store] : context_.state.stores) {
    // A recovery has abandoned it, so it has seen no change of this history.
    if (store.record.uuid().starts_with(kLostStorePrefix)) continue;
    // Its successor testifies instead, unless that may have joined after a lost change.
    const StoreId newest_id = *context_.state.server_stores.at(store.record.server()).rbegin();
    if (store.record.is_replaced() && IsWitnessStore(context_.state, newest_id)) continue;
    if (!IsWitness(servers_.FindSession(id)) || MayHaveForgottenChange(store.record))
      names.insert(context_.state.GetServerOf(id).name());
  }
  return names;
}

std::set<std::string> StateProof::ListContradictingNodes() const {
  std::set<std::string> names = gateways_.ListContradictingGateways();
  std::set<std::string> refuting_hosts;
  for (const paxos::MemberStatus& member : log_.ListMembers()) {
    if (member.has_forked_log) names.insert(member.address);
    if (member.is_voter && member.is_old_image)
      refuting_hosts.insert("the host of metadata server " + member.address);
  }
  // These members alone may have chosen the commands that they have lost.
  if (2 * refuting_hosts.size() > log_.GetVoterCount()) names.merge(refuting_hosts);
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
  if (state.stores.empty() || !CheckNotContradicted().ok() || needs_term_record_) return false;
  const size_t missing_count = ListMissingServers().size();
  if (missing_count == 0) return true;
  if (missing_count > 1) return false;
  if (HasStoresAsBootWitnesses(state, log_))
    return log_.IsProvenUnlessMoved() || log_.ListMembers().front().follows_clean_stop;
  // A member's copy on another host was unproven, so it could change only the disks of running
  // owners, unless two storage servers have recorded its proof.
  if (log_.IsProvenUnlessMoved() && ListMissingOwners(/*is_matched=*/true).empty() &&
      !NeedsGatewayWitness()) {
    return true;
  }
  // Each command is then on a server that has kept running. Writes may be on the missing one alone.
  return HasRedundantRunningServers() && ListMissingOwners(/*is_matched=*/false).empty();
}

bool StateProof::HasRedundantRunningServers() const {
  const GlobalState& state = context_.state;
  const auto has_restarted = [&](const auto& entry) {
    return state.unproven_epoch != 0 && entry.second.record.incarnation() >= state.unproven_epoch;
  };
  return state.feature_level >= kFeatureLevelV06 && log_.GetVoterCount() > 1 &&
         CountWitnessServers(state) >= kMinRedundantWitnessCount &&
         std::none_of(state.stores.begin(), state.stores.end(), has_restarted);
}

Status StateProof::CheckTrustable(const std::string& address) const {
  const std::vector<paxos::MemberStatus> members = log_.ListMembers();
  const auto member = std::ranges::find(members, address, &paxos::MemberStatus::address);
  if (member == members.end()) {
    return absl::NotFoundError(
        fmt::format("unknown metadata server {:?}; `petal status` lists them", address));
  }
  if (!member->is_reachable) {
    return absl::UnavailableError(fmt::format(
        "metadata server {} is unreachable, and only its present start can be trusted", address));
  }
  if (member->is_old_image && !log_.IsProven()) {
    return MakeRollbackError("the host of metadata server " + address);
  }
  return absl::OkStatus();
}

Task<Status> StateProof::TakeTrustedMembers(pb::AdminRequest& request) {
  const GlobalState& state = context_.state;
  std::set<std::string> addresses;
  for (std::string& name : std::exchange(*request.mutable_trust_servers()->mutable_names(), {})) {
    name = ResolveMemberName(context_, std::move(name));
    if (!absl::StrContains(name, ':')) {
      request.mutable_trust_servers()->add_names(std::move(name));
    } else if (!state.HasSeenKey(request.idempotency_key())) {
      PETAL_CO_RETURN_IF_ERROR(CheckTrustable(name));
      addresses.insert(std::move(name));
    }
  }
  if (log_.IsProven() || addresses.empty()) co_return absl::OkStatus();
  PETAL_CO_RETURN_IF_ERROR(CheckNotContradicted());
  const auto round = log_.GetProofRound();
  if (round_ != round) co_return absl::UnavailableError("a metadata server has just started");
  if (IsRepeatable(state, request) && !std::ranges::includes(trusted_members_, addresses)) {
    const bool has_started = state.HasSeenKey(GetStartKey(request));
    PETAL_CO_RETURN_IF_ERROR(co_await RememberKey(context_, GetStartKey(request), request));
    if (log_.IsProven()) co_return absl::OkStatus();
    if (has_started || round != log_.GetProofRound()) {
      co_return absl::FailedPreconditionError(
          "this request was interrupted, and a metadata server may have started since; to trust "
          "its present start, use a new --request-id");
    }
    PETAL_CO_RETURN_IF_ERROR(CheckNotContradicted());
  }
  trusted_members_.merge(addresses);
  if (!std::ranges::includes(trusted_members_, ListRestartedMembers())) co_return absl::OkStatus();
  // A trusted member may be a copy, and its original would accept any gateway as a witness. So the
  // gateways first get an epoch that the original lacks; see NeedsGatewayWitness.
  if (CountWitnessServers(state) < kMinRedundantWitnessCount) {
    PETAL_CO_RETURN_IF_ERROR(co_await context_.log.Commit(pb::Command()));
    co_await DeliverGatewayUpdates(gateways_);
    if (log_.IsProven()) co_return absl::OkStatus();
    PETAL_CO_RETURN_IF_ERROR(CheckNotContradicted());
    if (round != log_.GetProofRound() ||
        !std::ranges::includes(trusted_members_, ListRestartedMembers())) {
      co_return absl::UnavailableError("a metadata server has just started");
    }
  }
  MarkCovered("metadata.state_trusted");
  log_.MarkProven();
  context_.log.AddEvent(
      fmt::format("an operator trusted the metadata servers {}", JoinNames(trusted_members_)));
  co_return absl::OkStatus();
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
  const bool has_refuted_store = std::ranges::any_of(context_.state.stores, [&](const auto& entry) {
    return MayHaveForgottenChange(entry.second.record);
  });
  if (!has_refuted_store) {
    alternatives.push_back(servers.empty() ? "the storage servers" : JoinNames(servers));
  } else if (alternatives.empty()) {
    alternatives.emplace_back("an operator, since a device has returned with older data");
  }
  if (ListMissingServers().size() == 1 && !HasStoresAsBootWitnesses(context_.state, log_)) {
    const bool is_matched = log_.IsProvenUnlessMoved();
    const std::set<std::string> owners = ListMissingOwners(is_matched);
    if (!owners.empty() && !owners.contains("") && (is_matched || HasRedundantRunningServers())) {
      alternatives.push_back(
          fmt::format("gateway {}, unless its {}", JoinNames(owners),
                      is_matched ? "machine has rebooted" : "process has exited"));
    } else if (owners.empty() && is_matched && NeedsGatewayWitness() &&
               !ListDaemonGateways(context_.state).empty()) {
      alternatives.emplace_back("a gateway whose machine has not rebooted");
    }
  }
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
