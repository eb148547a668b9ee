# 2.8: a reachable block waited behind a request for an unavailable segment

**Found by** the [black-box checker](../blackbox-checker.md), which then excused these waits.

**Symptom.** Both servers of one segment are down. A request crosses into that segment, and a later one that overlaps only
its reachable part waited too.

**Cause.** `RangeLock` orders whole requests, so the first held all its blocks until its last part ended.

**Fix.** A request whose segments all serve moves ahead of requests that have waited 1 s and touch a stuck segment, once no
part of theirs is in flight on its blocks.

| the overtaken request | on the common blocks |
|---|---|
| a started read, or an issued write | It has already taken effect. A later withdrawal repeats only the parts that were withdrawn. |
| any other | It takes effect afterwards. A write first checks again that its connection is open, claims space and reads its partial blocks. |

Issuing the reachable part of a waiting write first would have kept the order of arrival. It was rejected: the other segment may
lack the space, and the refused write would have changed blocks (C2). An issued write still counts for a snapshot's cut until
its last part is durable, so S1 holds.

**Cost.** The later request waits for up to 1 s. Concurrent overlapping requests can now take effect out of their order of
arrival. NBD and virtio-blk do not order them, and the simulator's checker allows it only for this case.

**Long zeroing.** `WRITE_ZEROES` with `NO_HOLE` proceeds in steps of 4 MiB, and at first kept all its blocks. It now zeroes the stripes of a waiting
request early, and its later steps and its trim below a snapshot's cut omit them. If it then meets a full device, it fails with `EIO` instead of starting again.

**Open.** A write that was withdrawn for lack of space still holds its blocks. A replica may have stored the withdrawn parts, which are issued again, so a
request that passed it could see it take effect twice. A fix must first learn each part's outcome from the next generation's config; that was not
built. The expected failure is `WithdrawnWriteTest.KnownBugReachableBlockWaitsBehindAWithdrawnWrite`.

**Tests.** `OverlapKindTest`, `OverlapTest`, `LongZeroingOverlapTest` and `WithdrawnWriteTest.LongZeroingIsNotRepeatedOverAWriteThatOvertookIt`.
