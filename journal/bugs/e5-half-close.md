# E5: writes before `NBD_CMD_DISC` were dropped

**Found by** an independent test of NBD.

**Symptom.** libnbd sends `NBD_CMD_DISC` behind its pending writes, closes its sending side and waits for the replies.
If the disk had a second connection, the gateway discarded those writes.

**Cause.** `IsPeerClosed` polls for `POLLRDHUP`, which a half-close sets too.

**Fix.** NBD uses `Stream::IsDisconnected`, which needs `POLLHUP` or `POLLERR`. A unix socket reports those at a full
close, and a TCP socket once a reply or a probe has caused a reset.

**Cost.** None.

**Test.** `test_writes_before_a_disconnect_and_half_close_are_executed`.
