#pragma once

#include <string>

#include "base/status.h"

namespace petal {

// A FailedPrecondition that ends once attachments, clients, snapshots or clones are removed.
Status MakeInUseError(const std::string& message);
bool IsInUse(const Status& status);

// The leader's answer, in every release, to a `server remove` that it has begun but not finished.
Status MakeRemovalPendingError(const std::string& server_name, size_t replica_count);
// Also recognizes it as the cause of a timeout, which keeps only the message.
bool IsRemovalPending(const Status& status);

// Returns the stable name of an error in the JSON output, such as "not_found".
const char* GetErrorCodeName(const Status& status);

}  // namespace petal
