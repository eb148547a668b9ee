# A write with an unknown outcome paused a VM on a `--shared` disk

**Found by** simulator seeds, as for [a metadata recovery](recovery-aborts-shared-write.md), and by `SharedOwnerTest`.

**Symptom.** A silent owner is replaced, and a snapshot, a recovery or a second change of owner follows. Its writes in flight failed with `EIO`, which pauses the VM.

**Cause.** The gateway can neither confirm such a write nor repeat it: it may have taken effect and been overwritten.

**Fix.** The gateway closes the connection if its client is QEMU. That is what a gateway crash looks like, so QEMU reconnects and repeats the write.

**Open.** Other NBD clients, QEMU over TCP and vhost-user still get the error. A client that cannot reconnect would lose its whole device instead of one write.

**Cost.** A reconnection.

**Tests.** `NbdTakeoverTest`. `SharedOwnerTest.KnownBugWriteFailsIfIts...` remain the expected failures for the other clients.
