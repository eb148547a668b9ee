#include "paxos/context.h"

#include <algorithm>
#include <utility>

namespace petal::paxos {

Context::Context(EventLoop& loop, Storage& storage, Transport& transport, LogOptions options)
    : loop(loop),
      storage(storage),
      transport(transport),
      options(std::move(options)),
      store(loop, storage),
      defer_timer_(loop) {}

const Voter* Context::FindVoter(const std::string& address) const {
  const auto found = std::ranges::find(configuration.voters(), address, &Voter::address);
  return found == configuration.voters().end() ? nullptr : &*found;
}

bool Context::IsListed(const std::string& address, uint64_t member_id) const {
  const Voter* voter = FindVoter(address);
  return voter != nullptr && voter->member_id() == member_id;
}

std::vector<std::string> Context::ListPeers() const {
  std::vector<std::string> addresses;
  for (const Voter& voter : configuration.voters()) {
    if (voter.address() != options.address) addresses.push_back(voter.address());
  }
  return addresses;
}

uint64_t Context::ToTicks(Duration duration) const {
  return DivideRoundingUp(duration.count(), options.heartbeat_interval.count());
}

void Context::SendMessage(const std::string& address, Message message) const {
  transport.SendMessage(address, EncodeMessage(std::move(message)));
}

void Context::SendRelayedMessage(const std::string& relay_address, const std::string& address,
                                 Message message) const {
  Message envelope;
  envelope.mutable_relay()->set_address(address);
  envelope.mutable_relay()->set_message(EncodeMessage(std::move(message)));
  SendMessage(relay_address, std::move(envelope));
}

std::string Context::EncodeMessage(Message message) const {
  Header& header = *message.mutable_header();
  header.set_address(options.address);
  header.set_member_id(GetMemberId());
  header.set_group_id(configuration.group_id());
  header.set_configuration_version(configuration.version());
  *header.mutable_promised() = GetPromised();
  header.set_chosen_slot(GetChosenSlot());
  if (const Entry* entry = store.FindEntry(GetChosenSlot())) {
    header.set_chosen_origin(entry->value().origin());
  }
  header.set_is_leader(is_leading);
  *header.mutable_history() = store.GetDurableHistory();
  *header.mutable_recorded_histories() = store.GetState().recorded_histories();
  if (store.GetState().has_doubt()) *header.mutable_doubt() = store.GetState().doubt();
  if (header.doubt().is_latest_on_host()) header.mutable_doubt()->clear_may_be_old_image();
  return message.SerializeAsString();
}

void Context::ReportFalseTimeout() {
  backoff.RecordFalseTimeout();
  Message message;
  message.mutable_false_timeout();
  for (const std::string& address : ListPeers()) SendMessage(address, message);
}

void Context::DeferCallback(Callback callback) {
  deferred_callbacks_.push_back(std::move(callback));
  defer_timer_.StartIfIdle(Duration::zero(), [this] {
    for (Callback& deferred : std::exchange(deferred_callbacks_, {})) deferred();
  });
}

void Context::DeferStatus(StatusCallback callback, Status status) {
  DeferCallback(
      [callback = std::move(callback), status = std::move(status)]() mutable { callback(status); });
}

}  // namespace petal::paxos
