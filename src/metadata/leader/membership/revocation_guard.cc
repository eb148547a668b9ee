#include "metadata/leader/membership/revocation_guard.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "runtime/tls/tls_context.h"

namespace petal {
namespace {

constexpr Duration kPingTimeout = 2s;

// Returns the serial of the credential that `member` uses now, or nothing if it does not answer.
Task<std::optional<uint64_t>> FindMemberSerial(Node& node, const paxos::MemberStatus& member) {
  if (member.is_leader && node.cluster.tls) {
    co_return node.cluster.tls->GetCredential().GetIdentity().serial;
  }
  const auto channel = Channel::Connect(node, pb::ROLE_METADATA, member.address);
  const CallResult answer =
      co_await channel->Call(MakePing(), node.GetTiming().ScaleLeaderTimeout(kPingTimeout));
  if (!answer.ok()) co_return std::nullopt;
  co_return channel->GetPeerSerial();
}

Status CheckCopiesRemain(const LeaderContext& context, ServerSessions& servers,
                         const pb::AdminRequest::RevokeCredentials& request) {
  const GlobalState& state = context.state;
  const auto is_revoked = [&](const ServerSession& session) {
    return absl::c_linear_search(request.serials(), session.channel->GetPeerSerial());
  };
  const auto is_remaining = [&](const ReplicaEntry& entry) {
    const ServerSession* session = servers.FindSession(entry.store);
    return session != nullptr && !is_revoked(*session);
  };
  const auto has_remaining_copy = [&](SegmentId segment, StoreId revoked_store) {
    const SegmentConfig& config = state.FindSegment(segment)->config;
    const auto has_replica = [&](ReplicaState replica_state) {
      return std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
        return entry.state == replica_state && is_remaining(entry);
      });
    };
    return has_replica(ReplicaState::kCurrent) ||
           (has_replica(ReplicaState::kMerging) && has_replica(ReplicaState::kSpare) &&
            !context.damage.MayHoldLastCopy(segment, config, revoked_store,
                                            /*gives_up_unreadable=*/false));
  };
  for (const auto& [id, store] : state.stores) {
    const ServerSession* session = servers.FindSession(id);
    // Without a session, a server may be using any credential that has its name.
    const bool may_be_revoked =
        session != nullptr
            ? is_revoked(*session)
            : absl::c_linear_search(request.server_names(), state.GetServerOf(id).name());
    if (!may_be_revoked) continue;
    for (const SegmentId segment : store.segments) {
      if (has_remaining_copy(segment, id)) continue;
      return absl::FailedPreconditionError(fmt::format(
          "{} uses that credential, and disk {} has no other available copy; wait until health is "
          "ok, or restart it with a new credential, or add --force to let the disk's requests wait",
          state.GetServerOf(id).name(), state.disks.at(segment.disk).record.name()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

Task<Status> CheckRevocation(LeaderContext& context, ServerSessions& servers,
                             const pb::AdminRequest::RevokeCredentials& request) {
  const std::vector<paxos::MemberStatus> members = context.log.GetLog().ListMembers();
  std::vector<std::string> revoked_addresses;
  size_t reachable_count = 0;
  size_t remaining_count = 0;
  for (const paxos::MemberStatus& member : members) {
    if (!member.is_voter || !member.is_reachable) continue;
    ++reachable_count;
    const std::optional<uint64_t> serial = co_await FindMemberSerial(context.node, member);
    if (!serial || absl::c_linear_search(context.state.revoked_serials, *serial)) continue;
    if (absl::c_linear_search(request.serials(), *serial)) {
      revoked_addresses.push_back(member.address);
    } else {
      ++remaining_count;
    }
  }
  if (remaining_count < reachable_count && 2 * remaining_count <= members.size()) {
    if (revoked_addresses.empty()) {
      co_return absl::UnavailableError("too few metadata servers have answered the leader");
    }
    co_return absl::FailedPreconditionError(fmt::format(
        "metadata server {} uses that credential, and the {} of {} that would remain are no "
        "majority; first restart it with a new credential, or start the absent ones",
        fmt::join(revoked_addresses, ", "), remaining_count, members.size()));
  }
  if (request.force()) co_return absl::OkStatus();
  co_return CheckCopiesRemain(context, servers, request);
}

}  // namespace petal
