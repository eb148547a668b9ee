# 2.8: a reachable block waited behind a request for an unavailable segment

**Found by** the [black-box checker](blackbox-checker.md), which then excused these waits.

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

**Open.** An issued `WRITE_ZEROES` with `NO_HOLE` of over 4 MiB, and a write that was withdrawn for lack of space, still hold
their blocks. Both have taken effect in part and issue more later, so neither order is right for all their blocks. Continuing
each segment by itself was not tried. The expected failure is `OverlapTest.KnownBugReachableBlockWaitsBehindLongAllocatedZeros`.

**Tests.** `OverlapKindTest` and `OverlapTest`.

**Checker, reviewed by** an independent reviewer (a model). The exception hides no violation of P1 to P8, because it reorders only
concurrent requests. In one respect `4ac762c` had loosened it: a request could take effect at once, if it only completed
after the 1 s. The time of its effect counts again. `OvertakingTest` and `LinearizabilityTest.SearchAgreesWithEnumerationOfAllOrders`
fail without that. The reviewer also accepted that a write may pass a read that has waited 1 s for a damaged block.
