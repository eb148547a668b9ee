#include "client/saved_context.h"

#include "client/saved_time.h"

namespace petal {

std::vector<std::string> ListConnectedServers(const ClientContext& context) {
  std::vector<std::string> addresses;
  for (const auto& [address, link] : context.GetLinks()) {
    if (link.GetAnswerTime() != Time::min() && !link.IsAbandoned() && !link.IsRelayed())
      addresses.push_back(address);
  }
  return addresses;
}

Status ConnectToServers(ClientContext& context, const std::vector<std::string>& addresses) {
  Status status;
  size_t failure_count = 0;
  bool was_refused = false;
  for (const std::string& address : addresses) {
    ServerLink& link = context.GetLink(address);
    if (link.IsFailing()) {
      ++failure_count;
      was_refused |= link.WasRefusedByServer();
    } else if (link.GetAnswerTime() == Time::min()) {
      link.SendPing();
      status = absl::UnavailableError("a connection is being opened");
    }
  }
  if (!was_refused || failure_count < addresses.size()) return status;
  return absl::FailedPreconditionError(
      "no storage server accepts this process; check its credential");
}

void SaveContext(ClientContext& context, pb::SavedClient& saved) {
  for (const auto& [address, link] : context.GetLinks()) {
    if (link.IsRelayed()) saved.add_relayed_servers(address);
  }
  for (const auto& [id, condition] : context.GetConditions()) {
    pb::SavedStoreCondition& entry = *saved.add_store_conditions();
    entry.set_id(id);
    entry.set_writable_bytes(condition.writable_bytes);
    entry.set_allowance_bytes(condition.allowance_bytes);
    entry.set_time(SaveTime(condition.time));
  }
  context.GetSecondServerWatch().SaveState(*saved.mutable_second_server_watch());
}

void RestoreContext(const pb::SavedClient& saved, ClientContext& context) {
  for (const pb::SavedStoreCondition& entry : saved.store_conditions()) {
    context.GetCondition(entry.id()) = {.id = entry.id(),
                                        .writable_bytes = entry.writable_bytes(),
                                        .allowance_bytes = entry.allowance_bytes(),
                                        .time = RestoreTime(entry.time())};
  }
  for (const std::string& address : saved.relayed_servers()) {
    context.Post([&context, address] { context.GetLink(address).StartPathSearch(); });
  }
  context.GetSecondServerWatch().RestoreState(saved.second_server_watch());
}

}  // namespace petal
