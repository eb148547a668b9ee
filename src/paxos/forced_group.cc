#include "paxos/forced_group.h"

#include <limits>

#include "paxos/state.pb.h"
#include "runtime/future.h"

namespace petal::paxos {
namespace {

class NullTransport final : public Transport {
  void SendMessage(const std::string& /*address*/, std::string /*message*/) override {}
};

}  // namespace

Status ReplayStorage(EventLoop& loop, Storage& storage, const std::string& address,
                     StateMachine& state_machine) {
  NullTransport transport;
  // A member writes only from the event loop, which does not run before its destruction.
  return ReplicatedLog::Start(loop, storage, transport, state_machine,
                              {.address = address, .addresses = {address}})
      .status();
}

Task<> ForceNewGroup(EventLoop& loop, Storage& storage, std::string address,
                     std::vector<std::string> addresses, std::string state) {
  MemberState member;
  member.set_address(address);
  member.mutable_history()->set_member_id(loop.GetRandom() | 1);

  Snapshot snapshot;
  // A group without a chosen slot would count as an abandoned bootstrap.
  snapshot.set_slot(1);
  snapshot.set_state(std::move(state));
  Configuration& configuration = *snapshot.mutable_configuration();
  configuration.set_group_id(loop.GetRandom() | 1);
  Voter& voter = *configuration.add_voters();
  voter.set_address(address);
  voter.set_member_id(member.history().member_id());
  std::erase(addresses, address);
  configuration.mutable_vacant_addresses()->Add(addresses.begin(), addresses.end());

  // After a crash between the two writes, the member is a learner of the former group.
  Future<bool> committed(loop);
  storage.Commit({.member_state = member.SerializeAsString(),
                  .compacted_slot = std::numeric_limits<int64_t>::max()},
                 [set_done = committed.GetSetter()] { set_done(true); });
  co_await committed;
  Future<bool> saved(loop);
  storage.SaveSnapshot(std::make_shared<const std::string>(snapshot.SerializeAsString()),
                       [set_done = saved.GetSetter()] { set_done(true); });
  co_await saved;
}

}  // namespace petal::paxos
