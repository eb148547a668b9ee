#pragma once

namespace petal {

// A thread that waits for a hung device outlives even SIGKILL, and keeps every descriptor of its
// process open: the ports, the pid file and the locks of the healthy devices. This function starts
// a child process that shares the descriptor table, and closes them all once this process is killed
// or exits. A device with an operation in flight stays locked, because the operation references it.
//
// Thread-safe. Only the first call has an effect.
void StartDescriptorCloser();

}  // namespace petal
