#pragma once

#include <string>

#include "metadata/leader/server_sessions.h"

namespace petal {

// Keeps a recent backup of the global state on stores in several racks.
class BackupWriter {
 public:
  BackupWriter(LeaderContext& context, ServerSessions& servers);

 private:
  Task<> RunBackups();
  // Returns the number of copies written.
  Task<size_t> WriteCopies(const std::string& backup, Epoch epoch);
  Task<Status> WriteCopy(StoreId store, const std::string& backup, Epoch epoch);
  // Returns 0 if every connected store is in `tried_stores` or on one of `used_servers`.
  StoreId ChooseStore(const std::set<StoreId>& tried_stores,
                      const std::set<ServerId>& used_servers) const;

  LeaderContext& context_;
  ServerSessions& servers_;
  TaskScope tasks_;
};

}  // namespace petal
