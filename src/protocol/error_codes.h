#pragma once

#include <string>

#include "base/status.h"

namespace petal {

// A FailedPrecondition that ends once attachments, clients, snapshots or clones are removed.
Status MakeInUseError(const std::string& message);
bool IsInUse(const Status& status);

// Returns the stable name of an error in the JSON output, such as "not_found".
const char* GetErrorCodeName(const Status& status);

}  // namespace petal
