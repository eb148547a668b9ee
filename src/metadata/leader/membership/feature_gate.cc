#include "metadata/leader/membership/feature_gate.h"

#include <fmt/format.h>

#include "protocol/authorization.h"

namespace petal {
namespace {

constexpr Duration kCheckInterval = 250ms;

}  // namespace

FeatureGate::FeatureGate(LeaderContext& context, const MemberFeatureLevels& member_levels,
                         ServerSessions& servers, GatewaySessions& gateways)
    : context_(context),
      member_levels_(member_levels),
      servers_(servers),
      gateways_(gateways),
      target_level_(context.node.cluster.max_feature_level),
      required_level_(context.state.feature_level) {
  // Every node that can connect supports this level, and all later commands rely on it.
  if (const FeatureLevel min_level = context.node.cluster.GetMinFeatureLevel();
      required_level_ < min_level) {
    tasks_.Spawn(CommitLevel(min_level));
  }
  tasks_.Spawn(RaiseLevel());
}

Status FeatureGate::CheckPeer(const pb::Hello& peer) const {
  if (peer.role() == pb::ROLE_ADMIN) return absl::OkStatus();
  return CheckLevel(peer.name(), peer.feature_level());
}

Status FeatureGate::CheckAdminRequest(const pb::Hello& peer,
                                      const pb::AdminRequest& request) const {
  // 0.5.0 announces no gateway, but gives its name to temporary objects, and finally detaches it.
  const std::string& detached_gateway = request.detach_disk().gateway();
  const bool names_gateway = IsTemporaryGatewayName(request.create_disk().name()) ||
                             IsTemporaryGatewayName(request.create_snapshot().snapshot()) ||
                             (IsTemporaryGatewayName(detached_gateway) &&
                              !context_.state.gateways.contains(detached_gateway));
  // An attach without a name is TemporaryGateway::CheckMayAttach.
  const bool needs_gateway =
      names_gateway || request.has_begin_restore() ||
      (request.has_attach_disk() && request.attach_disk().name().empty()) ||
      request.flatten_disk().action() == pb::AdminRequest::FlattenDisk::ASSIGN_GATEWAY;
  return needs_gateway ? CheckLevel("this `petal` command", peer.feature_level())
                       : absl::OkStatus();
}

Status FeatureGate::CheckMember(const std::string& address) const {
  const auto level = member_levels_.find(address);
  return level == member_levels_.end() ? absl::OkStatus() : CheckLevel(address, level->second);
}

Status FeatureGate::CheckLevel(const std::string& name, FeatureLevel level) const {
  if (level >= required_level_) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the cluster uses feature level {}, but {} supports only level {}; upgrade it",
                  required_level_, name, level));
}

std::set<std::string> FeatureGate::ListOutdatedMembers() const {
  std::set<std::string> addresses;
  if (context_.state.feature_level >= target_level_) return addresses;
  for (const paxos::MemberStatus& member : context_.log.GetLog().ListMembers()) {
    const auto level = member_levels_.find(member.address);
    if (level == member_levels_.end() || level->second < target_level_) {
      addresses.insert(member.address);
    }
  }
  return addresses;
}

std::set<std::string> FeatureGate::ListBlockingNodes() const {
  const GlobalState& state = context_.state;
  std::set<std::string> names = ListOutdatedMembers();
  if (state.feature_level >= target_level_) return names;
  // A stopped member may be downgraded. A new cluster has run no earlier release.
  for (const paxos::MemberStatus& member : context_.log.GetLog().ListMembers()) {
    if (!member.is_leader && !member.is_reachable && !is_new_cluster_) names.insert(member.address);
  }
  const auto is_outdated = [this](const auto& session) {
    return session.channel->GetPeer().feature_level() < target_level_;
  };
  for (const auto& [address, session] : servers_.GetSessions()) {
    if (is_outdated(session)) names.insert(session.channel->GetPeer().name());
  }
  for (const auto& [id, store] : state.stores) {
    if (!store.record.is_expelled() && servers_.FindSession(store.record.address()) == nullptr) {
      names.insert(state.GetServerOf(id).name());
    }
  }
  for (const auto& [key, session] : gateways_.GetSessions()) {
    if (is_outdated(session)) names.insert(session.name);
  }
  for (const auto& [name, disks] : state.gateway_disks) {
    if (!disks.empty() && gateways_.FindSession(name, *disks.begin()) == nullptr) {
      names.insert(name);
    }
  }
  return names;
}

Task<> FeatureGate::CommitLevel(FeatureLevel level) {
  required_level_ = level;
  pb::Command command;
  command.set_raise_feature_level(level);
  const Status status = co_await context_.log.Commit(std::move(command));
  if (!status.ok()) co_return;
  servers_.UpdateAllSessions();
  gateways_.UpdateAllSessions();
}

Task<> FeatureGate::RaiseLevel() {
  while (context_.state.feature_level < target_level_) {
    if (context_.log.GetHaltReason().ok() && ListBlockingNodes().empty()) {
      co_await CommitLevel(target_level_);
    }
    co_await Sleep(context_.node.loop, kCheckInterval);
  }
}

}  // namespace petal
