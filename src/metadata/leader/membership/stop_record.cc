#include "metadata/leader/membership/stop_record.h"

namespace petal {

Task<CallResult> RecordServerStop(LeaderContext& context, pb::ServerHeartbeat heartbeat) {
  pb::Command command;
  for (const pb::ServerHeartbeat::Store& store : heartbeat.stores()) {
    const pb::StoreRecord& record = context.state.stores.at(store.id()).record;
    // The command would forget such a store, which needs the placement lock.
    if (record.is_replaced()) continue;
    pb::Command::Counters::Store& counters = *command.mutable_counters()->add_stores();
    counters.set_id(store.id());
    counters.set_incarnation(record.incarnation());
    counters.set_commit_counter(store.commit_counter());
    counters.set_repair_bytes(store.repair_bytes());
  }
  PETAL_CO_RETURN_IF_ERROR(co_await context.log.Commit(std::move(command)));
  co_return pb::Response();
}

}  // namespace petal
