#include "paxos/boot_verifier.h"

#include <utility>

namespace petal::paxos {
namespace {

// After this much silence, a peer is also probed through the peers that answer.
constexpr uint64_t kRelayTickCount = 3;

}  // namespace

void BootVerifier::Reset() {
  context_.is_verified = false;
  state_ = State::kIdle;
  nonce_ = 0;
  peers_.clear();
}

bool BootVerifier::IsProbing() const {
  return !context_.is_verified && context_.IsSelfListed() &&
         (state_ == State::kComparing || state_ == State::kRecording);
}

void BootVerifier::Advance() {
  if (state_ == State::kIdle && context_.IsSelfListed()) StartRound(State::kComparing);
  if (!IsProbing()) return;
  if (configuration_version_ != context_.configuration.version()) StartRound(state_);
  if (!IsRoundComplete()) return;
  if (state_ == State::kComparing) return SaveBoot();
  context_.is_verified = true;
}

void BootVerifier::StartRound(State state) {
  state_ = state;
  nonce_ = context_.GenerateNonce();
  configuration_version_ = context_.configuration.version();
  std::map<std::string, Peer> previous_peers = std::exchange(peers_, {});
  for (const std::string& address : context_.ListPeers()) {
    Peer& peer = peers_[address];
    peer.silent_ticks = previous_peers[address].silent_ticks;
    SendProbe(address, peer);
  }
}

void BootVerifier::SendProbe(const std::string& address, const Peer& peer) const {
  Message message;
  message.mutable_probe()->set_nonce(nonce_);
  message.mutable_probe()->set_records_boot(state_ == State::kRecording);
  message.mutable_probe()->set_first_slot(peer.cursor.next_slot);
  context_.SendMessage(address, message);
  if (peer.silent_ticks < kRelayTickCount) return;
  for (const auto& [relay_address, relay] : peers_) {
    if (relay.silent_ticks >= kRelayTickCount) continue;
    message.mutable_probe()->set_relay_address(relay_address);
    context_.SendRelayedMessage(relay_address, address, message);
  }
}

void BootVerifier::HandleProbeReply(const Header& header, const ProbeReply& reply) {
  const auto found = peers_.find(header.address());
  if (!IsProbing() || reply.nonce() != nonce_ || found == peers_.end()) return;
  // A peer without a group has recorded nothing, but may still join under its listed identity.
  if (header.group_id() == 0) return HandleConnectionRefused(header.address());
  Peer& peer = found->second;
  peer.silent_ticks = 0;
  if (header.configuration_version() > context_.configuration.version()) return;
  const bool is_listed = context_.IsListed(header.address(), header.member_id());
  if (state_ == State::kRecording && is_listed && !reply.is_boot_recorded()) return;
  // A peer that restarted may have forgotten slots that it reported as chosen.
  if (is_listed != peer.is_listed || header.chosen_slot() < peer.cursor.chosen_slot) {
    peer = {.is_listed = is_listed};
  }
  if (!peer.cursor.Advance(header, reply.page())) return;
  // A leader counts its own vote before any peer can record it. If that vote was lost, the rest of
  // its quorum still holds the entry. Reporting any proposed entry in a promise is safe.
  for (const Entry& entry : reply.page().entries()) AcceptEntry(context_, entry);
  if (!peer.cursor.IsComplete()) SendProbe(header.address(), peer);
}

void BootVerifier::HandleConnectionRefused(const std::string& address) {
  if (const auto found = peers_.find(address); found != peers_.end()) {
    found->second.silent_ticks = context_.ToTicks(context_.options.history_check_timeout);
  }
}

void BootVerifier::HandleTick() {
  if (!IsProbing()) return;
  for (auto& [address, peer] : peers_) {
    ++peer.silent_ticks;
    SendProbe(address, peer);
  }
}

bool BootVerifier::IsRoundComplete() const {
  size_t answer_count = 1;
  for (const auto& [address, peer] : peers_) {
    if (peer.cursor.HasAllEntries(context_)) {
      answer_count += peer.is_listed ? 1 : 0;
    } else if (peer.silent_ticks < context_.ToTicks(context_.options.history_check_timeout)) {
      return false;
    }
  }
  return answer_count >= context_.GetQuorumSize();
}

void BootVerifier::SaveBoot() {
  state_ = State::kSavingBoot;
  VoteHistory& history = *context_.store.EditState().mutable_history();
  history.set_boot_count(history.boot_count() + 1);
  history.set_boot_nonce(context_.GenerateNonce());
  history.set_initial_vote_count(history.vote_count());
  context_.store.Sync([this, nonce = nonce_] {
    if (nonce == nonce_) StartRound(State::kRecording);
  });
}

}  // namespace petal::paxos
