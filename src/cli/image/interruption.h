#pragma once

#include "base/status.h"

namespace petal {

// From now on SIGINT, SIGTERM or SIGHUP only makes CheckInterruption fail, and interrupts the
// current and each later blocking system call, so that the command can clean up. SIGPIPE is
// ignored.
void CatchInterruptions();

Status CheckInterruption();

// For a helper thread, since signals must interrupt the main thread's system calls.
void BlockSignalsOfThread();

}  // namespace petal
