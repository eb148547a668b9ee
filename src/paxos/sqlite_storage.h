#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "paxos/storage.h"
#include "runtime/event_loop.h"

namespace petal::paxos {

// Opens the storage in `directory`, creating both if they are absent. Fails if another process has
// it open, or if its format version is unknown. Writes run on worker threads, which return their
// completions through `post_to_loop`; that function must be thread-safe, and stay valid until the
// storage is destroyed.
StatusOr<std::unique_ptr<Storage>> OpenSqliteStorage(const std::string& directory,
                                                     std::function<void(Callback)> post_to_loop);

}  // namespace petal::paxos
