#include "paxos/member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>
#include <utility>

#include "base/coverage.h"
#include "paxos/vote_history.h"

namespace petal::paxos {

Member::Member(EventLoop& loop, Storage& storage, Transport& transport, StateMachine& state_machine,
               LogOptions options)
    : context_(loop, storage, transport, std::move(options)),
      learner_(
          context_, state_machine, [this] { leader_.Stop(); }, [this] { Advance(); }),
      leader_(context_, learner_, state_machine),
      election_(context_, leader_),
      catch_up_(context_, learner_, leader_),
      bootstrapper_(context_, learner_),
      boot_verifier_(context_),
      membership_(context_, leader_),
      tick_timer_(loop) {
  context_.store.SetCommitListener([this] { Advance(); });
}

Status Member::Recover() {
  PETAL_ASSIGN_OR_RETURN(StorageImage image, context_.storage.Load());
  PETAL_RETURN_IF_ERROR(context_.store.Recover(image));
  const std::string& stored_address = context_.store.GetState().address();
  if (stored_address.empty()) {
    context_.store.EditState().set_address(context_.options.address);
    TakeNewIdentity();
  } else if (stored_address != context_.options.address) {
    return absl::FailedPreconditionError(
        fmt::format("the Paxos storage belongs to the member at {}, not {}; use that address, or "
                    "empty the data directory and, if that member had joined a cluster, replace it",
                    stored_address, context_.options.address));
  }
  PETAL_RETURN_IF_ERROR(learner_.Recover(std::move(image.snapshot)));
  if (!image.member_state.empty()) RecordRestart(image.is_latest);
  tick_timer_.Start(Duration::zero(), [this] { HandleTick(); });
  return absl::OkStatus();
}

void Member::RecordRestart(std::optional<bool> is_latest) {
  MemberState& state = context_.store.EditState();
  const bool had_stopped = state.has_stopped();
  state.clear_has_stopped();
  // The first start after ForceNewGroup, which an operator has just run on this host.
  if (is_latest.value_or(false) && IsProven() && state.history().boot_count() == 0 &&
      context_.configuration.voters_size() == 1)
    return;
  Doubt& doubt = *state.mutable_doubt();
  doubt.set_is_latest_on_host(is_latest.value_or(false) &&
                              (!doubt.may_be_old_image() || doubt.is_latest_on_host()));
  // A peer's record of an undone boot refutes only the first boot that replaces it.
  doubt.set_follows_clean_stop(had_stopped && !doubt.may_be_old_image() && !is_latest.has_value());
  doubt.set_may_be_old_image(true);
  if (!is_latest.value_or(true)) doubt.set_is_old_image(true);
}

void Member::RecordStop(Callback on_done) {
  context_.store.EditState().set_has_stopped(true);
  tick_timer_.Cancel();
  boot_verifier_.Reset();
  leader_.Stop();
  context_.store.Sync(std::move(on_done));
}

void Member::TakeNewIdentity() {
  VoteHistory& history = *context_.store.EditState().mutable_history();
  history.Clear();
  history.set_member_id(context_.GenerateNonce());
  if (!IsProven()) context_.store.EditState().mutable_doubt()->Clear();
  context_.store.RecordNewIdentity();
  context_.store.Sync();
  boot_verifier_.Reset();
  leader_.Stop();
}

void Member::HandleMessage(std::string_view bytes, bool is_legacy) {
  Message message;
  if (HasStopped() || context_.store.IsBacklogged() ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return;
  }
  if (message.header().doubt().is_latest_on_host())
    message.mutable_header()->mutable_doubt()->set_may_be_old_image(true);
  const Header& header = message.header();
  if (header.address().empty() || header.address() == context_.options.address) return;
  if (context_.HasGroup() && header.group_id() != 0 &&
      header.group_id() != context_.configuration.group_id()) {
    return HandleOtherGroup(header);
  }
  const bool is_from_group = context_.HasGroup() && header.group_id() != 0;
  if (is_from_group && HasForkedLog(header)) return ReportForkedLog(header);
  if (is_from_group) ObserveHeader(header);
  UpdateDoubt(message, is_legacy);
  if (is_from_group) DispatchGroupMessage(message);
  if (message.has_probe()) HandleProbe(header, message.probe());
  if (message.has_probe_reply()) {
    bootstrapper_.HandleProbeReply(header, message.probe_reply());
    boot_verifier_.HandleProbeReply(header, message.probe_reply());
  }
  if (message.has_fetch()) catch_up_.HandleFetch(header, message.fetch());
  if (message.has_fetch_reply()) catch_up_.HandleFetchReply(message.fetch_reply());
  catch_up_.ObservePeer(header);
  membership_.ObservePeer(header);
  Advance();
}

void Member::HandleOtherGroup(const Header& header) {
  const bool is_unused = context_.GetChosenSlot() == 0 && !learner_.IsSavingSnapshot() &&
                         context_.store.GetState().history().boot_count() == 0;
  if (is_unused && header.chosen_slot() != 0) {
    // An image from an abandoned bootstrap is as good as empty.
    context_.configuration.Clear();
    catch_up_.CancelRequests();
    TakeNewIdentity();
  } else if (std::exchange(reported_group_id_, header.group_id()) != header.group_id()) {
    spdlog::warn("ignoring {}, which belongs to another Paxos group; check its address and storage",
                 header.address());
  }
}

bool Member::HasForkedLog(const Header& header) const {
  if (header.chosen_origin() == 0 || header.chosen_slot() > context_.GetChosenSlot()) return false;
  const Entry* entry = context_.store.FindEntry(header.chosen_slot());
  return entry != nullptr && entry->value().origin() != header.chosen_origin();
}

void Member::ReportForkedLog(const Header& header) {
  MarkCovered("paxos.forked_log");
  fork_ticks_[header.address()] = tick_count_;
  if (!forked_member_ids_.insert(header.member_id()).second) return;
  spdlog::critical(
      "ignoring {}, which has chosen another value in slot {}: a member has run from an old image, "
      "and acknowledged commands may be missing; see `petal metadata recover`",
      header.address(), header.chosen_slot());
}

void Member::ObserveHeader(const Header& header) {
  RecordHistories(context_, header);
  if (ProvesOldImage(context_, header)) {
    MarkCovered("paxos.old_image_detected");
    spdlog::warn("{} knows of votes that the storage of {} lacks; rejoining as a learner",
                 header.address(), context_.options.address);
    TakeNewIdentity();
  }
  if (RaisePromise(context_, header.promised())) election_.HandleHigherBallot();
  election_.ObservePeer(header);
  if (header.is_leader() && !context_.is_leading) {
    learner_.ChooseAcceptedEntries(header.promised(), header.chosen_slot());
  }
}

void Member::UpdateDoubt(const Message& message, bool is_legacy) {
  const Header& header = message.header();
  if (header.has_doubt()) {
    const bool is_from_leader =
        message.has_accept() && message.accept().ballot() >= context_.GetPromised();
    if (IsProven() &&
        (is_from_leader || (message.has_promise() && !context_.is_leading) ||
         message.has_fetch_reply() || !message.probe_reply().page().entries().empty())) {
      context_.store.EditState().mutable_doubt();
    }
    if (!context_.IsSelfListed()) context_.store.RecordNewIdentity();
  } else if (!IsProven() && message.has_accept() && context_.IsVoter() &&
             message.accept().ballot() == context_.GetPromised() &&
             header.chosen_slot() == context_.GetChosenSlot()) {
    const MemberState& state = context_.store.GetState();
    // A legacy leader names no boot, and already serves with this member's vote.
    if (is_legacy ? !state.doubt().is_old_image()
                  : message.accept().voter_boot_nonce() == state.history().boot_nonce()) {
      MarkProven();
    }
  }
}

void Member::DispatchGroupMessage(const Message& message) {
  const Header& header = message.header();
  switch (message.body_case()) {
    case Message::kPreVote:
      return election_.HandlePreVote(header, message.pre_vote());
    case Message::kPreVoteGrant:
      return election_.HandlePreVoteGrant(header, message.pre_vote_grant());
    case Message::kTakeOver:
      return election_.HandleTakeOver(header);
    case Message::kFalseTimeout:
      return context_.backoff.RecordFalseTimeout();
    case Message::kPrepare:
      if (message.prepare().ballot() == context_.GetPromised()) election_.RestartTimeout();
      return HandlePrepare(context_, header, message.prepare());
    case Message::kPromise:
      if (IsFromCurrentBoot(context_, header)) election_.HandlePromise(header, message.promise());
      return;
    case Message::kAccept:
      return HandleAccept(context_, header, message.accept());
    case Message::kAccepted:
      return leader_.HandleAccepted(header, message.accepted());
    case Message::kRelay:
      if (context_.FindVoter(message.relay().address()) == nullptr) return;
      return context_.transport.SendMessage(message.relay().address(), message.relay().message());
    default:
      return;
  }
}

void Member::HandleProbe(const Header& header, const Probe& probe) {
  // A leader sends no probe, so this one comes from a new process.
  election_.HandlePeerExit(header.address());
  // Having told a bootstrapper that it has no group, this member must not join one through a reply
  // that was sent earlier: the last member of that group may have been wiped since.
  if (!context_.HasGroup() && header.group_id() == 0 && probe.nonce() != 0) {
    catch_up_.CancelRequests();
  }
  const bool is_boot_recorded = probe.records_boot() && IsFromCurrentBoot(context_, header);
  if (context_.HasGroup() && !is_boot_recorded) {
    return SendProbeReply(header.address(), probe, /*is_boot_recorded=*/false);
  }
  context_.store.Sync([this, address = header.address(), probe, is_boot_recorded] {
    SendProbeReply(address, probe, is_boot_recorded);
  });
}

void Member::SendProbeReply(const std::string& address, const Probe& probe, bool is_boot_recorded) {
  if (!context_.HasGroup() && learner_.IsSavingSnapshot()) return;
  Message message;
  ProbeReply& reply = *message.mutable_probe_reply();
  reply.set_nonce(probe.nonce());
  *reply.mutable_page() = ReadAcceptedPage(context_, probe.first_slot());
  reply.set_is_boot_recorded(is_boot_recorded);
  for (const std::string& bootstrap_address : context_.options.addresses) {
    reply.add_bootstrap_addresses(bootstrap_address);
  }
  if (probe.relay_address().empty()) return context_.SendMessage(address, std::move(message));
  context_.SendRelayedMessage(probe.relay_address(), address, std::move(message));
}

void Member::HandleTick() {
  tick_timer_.Start(context_.options.heartbeat_interval, [this] { HandleTick(); });
  context_.store.HandleTick();
  leader_.HandleTick();
  election_.HandleTick();
  catch_up_.HandleTick();
  bootstrapper_.HandleTick();
  boot_verifier_.HandleTick();
  membership_.HandleTick();
  if (tick_count_++ % context_.GetTimeoutTicks() == 0) SearchForGroup();
  // The chosen slot and the recorded vote counts need no commit of their own until now.
  context_.store.Sync();
  Advance();
}

void Member::SearchForGroup() {
  if (context_.IsSelfListed() || !GetLeaderAddress().empty()) return;
  std::set addresses(context_.options.addresses.begin(), context_.options.addresses.end());
  for (const Voter& voter : context_.configuration.voters()) addresses.insert(voter.address());
  addresses.erase(context_.options.address);
  Message message;
  message.mutable_probe()->set_first_slot(LogStore::kLastSlot);
  for (const std::string& address : addresses) context_.SendMessage(address, message);
}

void Member::Advance() {
  if (HasStopped()) return;
  // An identity that has voted never returns to the configuration.
  if (context_.store.GetState().history().boot_count() != 0 && !context_.IsSelfListed()) {
    MarkCovered("paxos.removed_identity_retired");
    TakeNewIdentity();
  }
  boot_verifier_.Advance();
  election_.Advance();
  membership_.Advance();
}

void Member::ReportConnectionRefused(const std::string& address) {
  context_.DeferCallback([this, address] {
    election_.HandlePeerExit(address);
    // After a power loss, the peer may be about to start with entries that only it has accepted.
    if (IsProven() || context_.store.GetState().doubt().is_latest_on_host())
      boot_verifier_.HandleConnectionRefused(address);
    Advance();
  });
}

void Member::Propose(std::string command, ProposalCallback on_done) {
  leader_.Propose(std::move(command), std::move(on_done));
}

void Member::ConfirmLeadership(StatusCallback on_done) {
  leader_.ConfirmLeadership(std::move(on_done));
}

void Member::ReplaceMember(const std::string& old_address, const std::string& new_address,
                           StatusCallback on_done) {
  membership_.ReplaceMember(old_address, new_address, std::move(on_done));
}

std::string Member::GetLeaderAddress() const {
  return IsLeader() ? context_.options.address : election_.GetLeaderAddress();
}

std::vector<MemberStatus> Member::ListMembers() const {
  std::vector<MemberStatus> members = membership_.ListMembers(GetLeaderAddress());
  for (MemberStatus& member : members) {
    const auto fork_tick = fork_ticks_.find(member.address);
    member.has_forked_log = fork_tick != fork_ticks_.end() &&
                            tick_count_ - fork_tick->second <= context_.GetStallTicks();
  }
  return members;
}

}  // namespace petal::paxos
