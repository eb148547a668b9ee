# A write that lacked space used up its disk's bandwidth limit

**Found by** an independent test of the gateway.

**Symptom.** A vhost-user guest with `--bandwidth 50M` zeroed 1 GiB in a full cluster, and then completed one read in 20 s.

**Cause.** The device retries such a write, and `RateLimiter` charged each attempt its whole length.

**Fix.** A write that fails for lack of space gets its bytes back. A second test showed that 200 such writes still used up a limit of 100 IOPS, so
each now counts as 1/64 of a request.

**Cost.** Refused writes can reach 64 times the IOPS limit.

**Tests.** `RefusedWriteTest.RefusedWriteDoesNotUseTheBandwidthLimit` and `RefusedWritesUseLittleOfTheIopsLimit`.
