# The verified load could take a disconnection for an error reply

**Found by** a run of the upgrade tests on a loaded machine.

**Symptom.** A worker failed with `ENOTCONN` at a gateway's permitted restart.

**Cause.** If `poll` reports `POLLERR` before `POLLHUP`, libnbd's `nbd_poll` fails without leaving the ready state.

**Fix.** `ENOTCONN` counts as a disconnection. No NBD error reply has that code, so every error reply still ends the test.
