# store-1: defragmentation stalled requests on slow devices

**Found by** a developer (a model), in the test of [H53](h53-metadata-scrub-stall.md).

**Symptom.** At 700 IOPS and 2.7 MiB/s, a request now and then took 0.2 s instead of 15 ms.

**Cause.** The smallest step of defragmentation read and wrote a whole stripe at once. It runs on a lightly loaded device too.

**Fix.** The `BlockMover` divides a step into transfers, each of which is durable before the next begins. After one of over 20 ms it aims at 10 ms, with at least two blocks.
A device with a `rate_limit` starts with two. Any other slow device shows its speed only in the first transfer after a start, which is still a whole stripe.

**Cost.** On such a device, a stripe takes up to 32 commits instead of one, so defragmentation is slower.

**Test.** `SlowDeviceLoadTest.DefragmentationDoesNotStallRequests`.
