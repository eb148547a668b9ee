# clients5-1: an abandoned write of `qemu-nbd` replaced another gateway's zeroing

**Found by** an independent tester (a model) of the clients.

**Symptom.** `qemu-nbd` pauses with an abandoned write to a hole of a `--shared` disk. During an outage or a drain, a client of another gateway zeroes that block. The write then replaced the zeros.

**Cause.** A [`ProxyRecord`](gateway3-2-reader-fails-qemu-nbd-writes.md) learns of another gateway's writes only from `SegmentConfig::base`. Beside a replica with a gap, the owner acknowledged the zeroing of a hole without sending it, so `base` did not rise.

**Fix.** The owner skips a zeroing only if each of its segments has an acknowledged write in the present generation. It checks that after the hole query, which can span a change of generation.
The rule is the same for a disk that is not shared, because an owner that is cut off from the leader does not know of a new attachment.

The other mutations were checked by reading:

| mutation | how the record sees it |
|---|---|
| a write, patch, whiteout or `NO_HOLE` zeroing | It is always sent. A merged write shares its block with one that is. |
| a rollback, an incremental import, `disk recover` | They need a detached disk, and a later attachment has another socket. A full import creates its disk. |
| a write before `metadata recover` | The rebuilt `base` is never from an earlier generation; see [clients5-3](clients5-3-recovery-refuses-proxy.md). |
| a write of a copy of this gateway | It did not; see [clients5-2](clients5-2-second-node-erases-record.md). |
| a write of the proxy itself | It does not; see [clients5-4](clients5-4-proxy-reorders-own-writes.md). |

**Cost.** At most one more tombstone on a spare for each segment and generation, plus those of trims that are concurrent with the first.

**Tests.** `SegmentHistoryTest.ShowsAnotherGatewaysTrimOfAHoleDuringAnOutage`. The new rule also sends the trims of `RepeatedTrimTest`, so `HasTwoCopiesAfterAWriteOfTheNewOwner` keeps the rule for second copies under test.
