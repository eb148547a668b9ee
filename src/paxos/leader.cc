#include "paxos/leader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coverage.h"
#include "paxos/acceptor.h"

namespace petal::paxos {
namespace {

constexpr size_t kMaxSlotsInFlight = 32;
constexpr size_t kMaxQueuedRequests = 65536;
constexpr size_t kMaxQueuedBytes = 64 * kMiB;
// A proposal of this age is sent again to the followers that have not voted for it.
constexpr uint64_t kRetransmissionTicks = 2;
// As the first slot of an Accept, makes it a heartbeat.
constexpr uint64_t kNoEntries = LogStore::kLastSlot;

Status MakeQueueFullError() { return absl::ResourceExhaustedError("the leader's queue is full"); }

}  // namespace

Leader::Leader(Context& context, Learner& learner, StateMachine& state_machine)
    : context_(context),
      learner_(learner),
      state_machine_(state_machine),
      followers_(context),
      flush_timer_(context.loop) {}

void Leader::Start(Ballot ballot, const std::map<uint64_t, Entry>& recovered) {
  PETAL_CHECK(!context_.is_leading && ballot == context_.GetPromised());
  context_.is_leading = true;
  ballot_ = std::move(ballot);
  followers_.Reset();
  last_sent_slot_ = context_.GetChosenSlot();
  last_stored_slot_ = 0;
  for (const auto& [slot, entry] : recovered) {
    while (GetLastSlot() + 1 < slot) {
      MarkCovered("paxos.gap_filled");
      Append(MakeValue());
    }
    MarkCovered("paxos.value_recovered");
    Append(entry.value());
  }
  Value barrier = MakeValue();
  barrier.set_is_barrier(true);
  Append(std::move(barrier));
  barrier_slot_ = GetLastSlot();
}

void Leader::Stop() {
  if (!std::exchange(context_.is_leading, false)) return;
  for (Proposal& proposal : std::exchange(proposals_, {})) {
    for (auto& on_done : proposal.callbacks) FailProposal(std::move(on_done), MakeNotLeaderError());
  }
  for (QueuedCommand& queued : std::exchange(queue_, {})) {
    FailProposal(std::move(queued.on_done), MakeNotLeaderError());
  }
  for (Read& read : std::exchange(reads_, {})) {
    context_.DeferStatus(std::move(read.on_done), MakeNotLeaderError());
  }
  queued_bytes_ = 0;
  transfer_ticks_ = 0;
  is_reconfiguring_ = false;
  flush_timer_.Cancel();
  if (!std::exchange(is_ready_, false)) return;
  spdlog::info("{} is no longer the Paxos leader", context_.options.address);
  state_machine_.OnLeadershipChanged(false);
}

void Leader::FailProposal(ProposalCallback on_done, Status status) {
  context_.DeferStatus(
      [on_done = std::move(on_done)](const Status& error) mutable { on_done(error); },
      std::move(status));
}

void Leader::Propose(std::string command, ProposalCallback on_done) {
  if (command.size() > kMaxCommandBytes) {
    return FailProposal(std::move(on_done), absl::InvalidArgumentError(fmt::format(
                                                "a command of {} bytes exceeds the limit of {}",
                                                command.size(), kMaxCommandBytes)));
  }
  if (!is_ready_) return FailProposal(std::move(on_done), MakeNotLeaderError());
  if (queue_.size() >= kMaxQueuedRequests || queued_bytes_ >= kMaxQueuedBytes) {
    return FailProposal(std::move(on_done), MakeQueueFullError());
  }
  queued_bytes_ += command.size();
  queue_.push_back({std::move(command), std::move(on_done)});
  ScheduleFlush();
}

void Leader::ConfirmLeadership(StatusCallback on_done) {
  if (!is_ready_) return context_.DeferStatus(std::move(on_done), MakeNotLeaderError());
  if (reads_.size() >= kMaxQueuedRequests) {
    return context_.DeferStatus(std::move(on_done), MakeQueueFullError());
  }
  reads_.push_back({sequence_ + 1, GetLastSlot(), std::move(on_done)});
  ScheduleFlush();
}

void Leader::TransferLeadership() {
  if (!is_ready_ || !followers_.SelectSuccessor()) return;
  transfer_ticks_ = context_.GetTimeoutTicks();
  SendTakeOver();
}

void Leader::SendTakeOver() const {
  const std::optional<std::string> successor = followers_.SelectSuccessor();
  if (!successor || !proposals_.empty()) return;
  Message message;
  message.mutable_take_over();
  context_.SendMessage(*successor, std::move(message));
}

bool Leader::CanAppend() const {
  return is_ready_ && transfer_ticks_ == 0 && !is_reconfiguring_ &&
         proposals_.size() < kMaxSlotsInFlight;
}

void Leader::ProposeConfiguration(const Configuration& configuration) {
  if (!CanAppend()) return;
  is_reconfiguring_ = true;
  Value value = MakeValue();
  *value.mutable_configuration() = configuration;
  Append(std::move(value));
}

Value Leader::MakeValue() const {
  Value value;
  value.set_origin(ballot_.nonce());
  return value;
}

void Leader::Append(Value value, std::vector<ProposalCallback> callbacks) {
  proposals_.push_back({.callbacks = std::move(callbacks)});
  Entry entry;
  entry.set_slot(GetLastSlot());
  *entry.mutable_ballot() = ballot_;
  *entry.mutable_value() = std::move(value);
  context_.store.PutEntry(std::move(entry));
  CountVote(context_);
  context_.store.Sync([this, ballot = ballot_, slot = GetLastSlot()] {
    if (!context_.is_leading || ballot != ballot_) return;
    last_stored_slot_ = std::max(last_stored_slot_, slot);
    RecordVote(context_.options.address, slot);
    CommitProposals();
  });
  ScheduleFlush();
}

void Leader::AppendBatch() {
  Value value = MakeValue();
  std::vector<ProposalCallback> callbacks;
  size_t batch_bytes = 0;
  do {
    QueuedCommand& queued = queue_.front();
    batch_bytes += queued.command.size();
    value.add_commands(std::move(queued.command));
    callbacks.push_back(std::move(queued.on_done));
    queue_.pop_front();
  } while (!queue_.empty() &&
           batch_bytes + queue_.front().command.size() <= context_.options.page_bytes);
  queued_bytes_ -= batch_bytes;
  Append(std::move(value), std::move(callbacks));
}

void Leader::ScheduleFlush() {
  flush_timer_.StartIfIdle(Duration::zero(), [this] { Flush(); });
}

void Leader::Flush() {
  while (!queue_.empty() && CanAppend()) AppendBatch();
  if (last_sent_slot_ < GetLastSlot()) {
    BroadcastAccepts(std::max(last_sent_slot_, context_.GetChosenSlot()) + 1);
    last_sent_slot_ = GetLastSlot();
  }
  if (!reads_.empty() && reads_.back().sequence > sequence_) BroadcastAccepts(kNoEntries);
  FinishReads();
}

std::vector<std::string> Leader::ListRecipients() const {
  std::vector<std::string> addresses = context_.ListPeers();
  const auto& vacant_addresses = context_.configuration.vacant_addresses();
  addresses.insert(addresses.end(), vacant_addresses.begin(), vacant_addresses.end());
  if (!learner_address_.empty() && context_.FindVoter(learner_address_) == nullptr) {
    addresses.push_back(learner_address_);
  }
  return addresses;
}

void Leader::BroadcastAccepts(uint64_t first_slot) {
  ++sequence_;
  for (const std::string& address : ListRecipients()) {
    uint64_t next_slot = first_slot;
    while (next_slot != 0) next_slot = SendAccept(address, next_slot);
  }
}

uint64_t Leader::SendAccept(const std::string& address, uint64_t first_slot) {
  Message message;
  Accept& accept = *message.mutable_accept();
  *accept.mutable_ballot() = ballot_;
  accept.set_sequence(sequence_);
  if (const Followers::Follower* follower = followers_.FindReachable(address)) {
    accept.set_voter_boot_nonce(follower->boot_nonce);
  }
  const uint64_t next_slot = context_.store.CopyEntries(
      first_slot, GetLastSlot(), context_.options.page_bytes, *accept.mutable_entries());
  context_.SendMessage(address, std::move(message));
  return next_slot;
}

void Leader::HandleAccepted(const Header& header, const Accepted& accepted) {
  if (!context_.is_leading || accepted.ballot() != ballot_) return;
  if (!followers_.RecordReply(header, accepted)) return;
  UpdateProof(header);
  for (const uint64_t slot : accepted.slots()) RecordVote(header.address(), slot);
  CommitProposals();
}

size_t Leader::CountVotersWithoutLastValue() const {
  const uint64_t slot = context_.GetChosenSlot();
  return followers_.CountWithoutSlot(slot) + (last_stored_slot_ < slot ? 1 : 0);
}

void Leader::UpdateProof(const Header& header) {
  if (followers_.RecordBoot(header) && header.doubt().may_be_old_image()) {
    // The sender may have forgotten a promise to a later leader.
    context_.store.EditState().mutable_doubt();
    proof_sequence_ = sequence_ + 1;
    BroadcastAccepts(kNoEntries);
  }
  if (context_.store.GetState().has_doubt() &&
      followers_.ProvesLog(proof_sequence_, barrier_slot_)) {
    MarkCovered("paxos.log_proven_by_voters");
    context_.store.EditState().clear_doubt();
  }
}

void Leader::RecordVote(const std::string& address, uint64_t slot) {
  if (slot <= context_.GetChosenSlot() || slot > GetLastSlot()) return;
  proposals_[slot - context_.GetChosenSlot() - 1].voter_addresses.insert(address);
}

void Leader::HandleChosenEntry(const Entry& entry) {
  if (!context_.is_leading) return;
  if (proposals_.empty() ||
      context_.store.FindEntry(entry.slot())->value().origin() != entry.value().origin()) {
    return Stop();
  }
  MarkCovered("paxos.leader_learned_from_peer");
  CommitFrontProposal();
  CommitProposals();
}

void Leader::CommitProposals() {
  while (!proposals_.empty() &&
         proposals_.front().voter_addresses.size() >= context_.GetQuorumSize()) {
    CommitFrontProposal();
  }
  FinishReads();
}

void Leader::CommitFrontProposal() {
  std::vector<ProposalCallback> callbacks = std::move(proposals_.front().callbacks);
  proposals_.pop_front();
  const Value& value = context_.store.FindEntry(context_.GetChosenSlot() + 1)->value();
  const bool is_own_value = value.origin() == ballot_.nonce();
  const bool is_own_barrier = is_own_value && value.is_barrier();
  std::vector<std::string> results = learner_.ChooseNextEntry();
  for (size_t index = 0; index < callbacks.size(); ++index) {
    context_.DeferCallback(
        [on_done = std::move(callbacks[index]), result = std::move(results.at(index))]() mutable {
          on_done(std::move(result));
        });
  }
  if (context_.configuration.version() != ballot_.configuration_version()) {
    EnterConfiguration(is_own_value);
  } else if (is_own_barrier) {
    spdlog::info("{} is the Paxos leader", context_.options.address);
    is_ready_ = true;
    state_machine_.OnLeadershipChanged(true);
  }
  if (transfer_ticks_ != 0) SendTakeOver();
  if (!queue_.empty()) ScheduleFlush();
}

void Leader::EnterConfiguration(bool is_own_value) {
  // Tells the followers, in the ballot that they know, that the configuration is chosen.
  BroadcastAccepts(kNoEntries);
  if (!is_own_value || !context_.IsVoter()) {
    MarkCovered("paxos.leader_stopped_by_configuration");
    proposals_.clear();
    SendTakeOver();
    return Stop();
  }
  is_reconfiguring_ = false;
  ballot_ = MakeBallot(context_.configuration.version(), 0, ballot_.nonce());
  PETAL_CHECK(RaisePromise(context_, ballot_));
  followers_.Reset();
  BroadcastAccepts(kNoEntries);
}

void Leader::FinishReads() {
  while (!reads_.empty() && reads_.front().slot <= context_.GetChosenSlot() &&
         followers_.IsConfirmed(reads_.front().sequence)) {
    context_.DeferStatus(std::move(reads_.front().on_done), absl::OkStatus());
    reads_.pop_front();
  }
}

void Leader::RetransmitProposals(const std::string& address) {
  const Followers::Follower* follower = followers_.FindReachable(address);
  if (follower == nullptr || follower->outcome != Accepted::VOTED) return;
  const auto overdue = std::ranges::find_if(proposals_, [&](const Proposal& proposal) {
    return proposal.age_ticks >= kRetransmissionTicks &&
           !proposal.voter_addresses.contains(address);
  });
  if (overdue == proposals_.end()) return;
  SendAccept(address, context_.GetChosenSlot() + 1 + (overdue - proposals_.begin()));
}

bool Leader::IsStalledByOwnStorage() const {
  // Without the vote of a faster member, no successor is known to do better.
  return !proposals_.empty() && !proposals_.front().voter_addresses.empty() &&
         !proposals_.front().voter_addresses.contains(context_.options.address) &&
         std::min(proposals_.front().age_ticks, context_.store.GetCommitTicks()) >=
             context_.GetStallTicks();
}

void Leader::HandleTick() {
  if (!context_.is_leading) return;
  followers_.HandleTick();
  if (!followers_.HasQuorum()) {
    MarkCovered("paxos.leader_lost_quorum");
    Stop();
    return context_.ReportFalseTimeout();
  }
  context_.backoff.RecordSilence(followers_.GetQuorumSilence());
  for (Proposal& proposal : proposals_) ++proposal.age_ticks;
  if (IsStalledByOwnStorage()) {
    MarkCovered("paxos.leader_storage_hangs");
    return Stop();
  }
  // A heartbeat carries no entries, so that its reply does not wait for the follower's storage.
  BroadcastAccepts(kNoEntries);
  for (const std::string& address : context_.ListPeers()) RetransmitProposals(address);
  if (context_.IsStorageStalled() &&
      context_.store.GetCommitTicks() % context_.GetStallTicks() == 0) {
    TransferLeadership();
  }
  if (transfer_ticks_ == 0) return;
  if (--transfer_ticks_ == 0) return ScheduleFlush();
  SendTakeOver();
}

}  // namespace petal::paxos
