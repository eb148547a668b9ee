# A write that lacked space used up its disk's bandwidth limit

**Found by** an independent tester (a model) of the gateway.

**Symptom.** A vhost-user guest with `--bandwidth 50M` zeroed 1 GiB in a full cluster, and then completed one read in 20 s.

**Cause.** The device retries such a write, and `RateLimiter` charged each attempt its whole length.

**Fix.** A write that fails for lack of space gets its bytes back. It still counts as one request.

**Cost.** None.

**Test.** `RefusedWriteTest.RefusedWriteDoesNotUseTheBandwidthLimit`.
