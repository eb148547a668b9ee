#pragma once

#include "base/status.h"

namespace petal {

// Continues in a child process, and returns its value for DaemonOptions::ready_descriptor. This
// process exits with 0 once the child is ready, or with 1 if it fails. Call it before starting a
// thread.
StatusOr<int> ContinueInBackground();

}  // namespace petal
