# H28: a stalled client blocked another connection's reads

**Found by** an independent test of NBD.

**Symptom.** One client stopped within the payload of a 32 MiB write. Another connection's write of 3 MiB, and the read
behind it, then waited without limit.

**Cause.** `LargeWriteQueue` charged an admitted write to its disk until it completed, also while it waited for its client.

**Fix.** After 250 ms, an incomplete payload moves to a budget of 128 MiB for each thread. If that is exhausted, and the
payload has stopped while another write of the disk waits, its connection is closed. Without that bound, one client
could hold 512 MiB for each disk, which `test_nbd_isolation.py` forbids. Closing at once would disconnect a paused QEMU.

**Cost.** That memory, which stays in use if the completed writes then wait for the cluster.

**Tests.** `NbdConnectionOrderTest.StalledPayloadBlocksNoReadBehindAnotherLargeWrite` and `large_write_queue_test.cc`.
`AStalledLargeWriteBlocksOnlyItsOwnDisk` asserted the blocking; it now requires the other write to complete.
