#pragma once

#include "base/status.h"

namespace petal {

// From now on each SIGINT, SIGTERM or SIGHUP only interrupts a blocking system call and makes
// CheckInterruption fail, so that the command can clean up. SIGPIPE is ignored.
void CatchInterruptions();

Status CheckInterruption();

// For a helper thread, since signals must interrupt the main thread's system calls.
void BlockSignalsOfThread();

}  // namespace petal
