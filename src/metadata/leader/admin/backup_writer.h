#pragma once

#include <functional>
#include <map>
#include <string>

#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Keeps a recent backup of the global state on stores in several racks.
class BackupWriter {
 public:
  BackupWriter(LeaderContext& context, ServerSessions& servers);

  // Yields whether a store has made a backup durable that contains the present state.
  Future<bool> RequestBackup();

 private:
  // Completes the requests for states up to `epoch`.
  void AnswerRequests(Epoch epoch, bool is_saved);
  Task<> RunBackups();
  // Returns the number of copies written.
  Task<size_t> WriteCopies(const std::string& backup, Epoch epoch);
  Task<Status> WriteCopy(StoreId store, const std::string& backup, Epoch epoch);
  // Returns 0 if every connected store is in `tried_stores` or on one of `used_servers`.
  StoreId ChooseStore(const std::set<StoreId>& tried_stores,
                      const std::set<ServerId>& used_servers) const;

  LeaderContext& context_;
  ServerSessions& servers_;
  Epoch saved_epoch_ = 0;
  // By the epoch to be saved.
  std::multimap<Epoch, std::function<void(bool)>> requests_;
  std::function<void(bool)> wake_;
  TaskScope tasks_;
};

}  // namespace petal
