#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "metadata/leader/membership/store_monitor.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Keeps a recent backup of the global state on stores in several racks.
class BackupWriter {
 public:
  BackupWriter(LeaderContext& context, const StoreMonitor& monitor, ServerSessions& servers);

  // Yields the servers that have a durable backup with the present state, once they are two or no
  // further copy can be written.
  Future<std::set<ServerId>> RequestBackup();

 private:
  // Completes the requests for states up to `epoch`.
  void AnswerRequests(Epoch epoch, const std::set<ServerId>& servers);
  Task<> RunBackups();
  // Returns the servers that have stored a copy. `backup` must be that of the present state.
  Task<std::set<ServerId>> WriteCopies(const std::string& backup, Epoch epoch);
  Task<Status> WriteCopy(StoreId store, const std::string& backup, Epoch epoch);
  // Returns 0 if every connected store is in `tried_stores` or on one of `used_servers`.
  StoreId ChooseStore(const std::set<StoreId>& tried_stores,
                      const std::set<ServerId>& used_servers) const;

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  ServerSessions& servers_;
  // Of the last backup that has reached two servers.
  Epoch saved_epoch_ = 0;
  std::set<ServerId> saved_servers_;
  // By the epoch to be saved.
  std::multimap<Epoch, std::function<void(std::set<ServerId>)>> requests_;
  std::function<void(bool)> wake_;
  TaskScope tasks_;
};

}  // namespace petal
