# H14: a shared owner without a storage path blocked the other gateway

**Found by** an independent test of NBD.

**Symptom.** The owner of a `--shared` disk reached only the metadata servers, and had one pending read. The other
gateway's requests waited without limit.

**Cause.** An owner releases a disk only when it is idle, and the leader revokes only a silent one.

**Fix.** An owner that is asked to release pings the disk's servers. If none answers for 5 s, it releases the disk with
its requests unfinished. It does not ask for the disk again until a server answers, or every request of the other
gateway would wait 5 s. One answer suffices, because that server can relay to the others. A plain timeout was rejected:
it would fail writes that only wait for an unavailable segment, which the other gateway cannot reach either.

**Cost.** The other gateway waits about 6 s. The writes that the old owner had sent fail with `EIO`, as for a silent owner.

**Test.** `IsolatedGatewayTest.SharedOwnerWithoutStorageYieldsTheDiskUntilItHasAPath`.
