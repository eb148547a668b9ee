# E34: re-mirroring starved beside large reads (partly open)

**Found by** an independent tester (a model) of overload. An independent tester (a model) of takeovers found the first fix incomplete (adoption-3).

**Symptom.** It got 0.1% of the clients' bytes instead of 5%, and segments kept one copy. After the first fix, it got 1.5%.

**Causes.**

1. The floor of the `RepairBudget` counted a request of 64 blocks like one of a single block.
2. A device ran one transfer of at most 1 MiB at a time. Behind a queue of 1 s, a write holds that turn for about 6 s, until it is durable.

**Fix.** The floor's transfer size and interval follow the blocks that clients have outstanding. From 8 MiB of those on, up to 16 concurrent transfers share that size.

**Still open.** Small segments get less than 5% behind such a queue. The `CopyLimiter` starts two copies at a time on a loaded device, and each waits for the queue several times, whatever its size.
The tester's case has segments of 1 MiB. After the first 5 s, it measures about 3%; about 65 of its 128 segments are repaired in 45 s, instead of at most 15.
With 16 turns, it measures about 4%, so more turns do not suffice. A limiter that allowed two copies for each turn, as reported in the heartbeat, did not suffice either:
the expected failure then measured 1.7%, and the change was dropped. Turns and their interval would also have to be counted in bytes, because a small segment's only transfer takes a whole turn.

**Cost.** Beside large requests, repair takes its share of a saturated device. Nothing changes for short queues of small requests.

**Tests.** `OverloadTest.RepairKeepsItsShareBesideLargeReads` and `RemirroringKeepsItsShareBehindALongQueue`. The open case is the expected failure
`KnownBugSmallSegmentsGetLessThanTheirShareBehindALongQueue`.
