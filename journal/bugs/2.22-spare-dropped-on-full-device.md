# 2.22: a full device dropped a spare that held a block's last intact copy

**Found by** the model that built the [space reserve](../space-reserve.md), which first recorded it as a limit.

**Symptom.** A full cluster loses a server. A write of the outage is damaged on the survivor, unnoticed. A device reaches 97.5% and drops its spares, and that block is lost.

**Cause.** Copies started whether or not they fitted, so two devices could each wait for the space of a spare that the other's copy was to
replace. `DropSpareOnFullDevice` broke that cycle before anything had read the survivor's data.

**Fix.** No spare is dropped before two replicas are current. A copy that replaces one starts only if the whole segment fits. While the new home lacks
that space, the spare copies the older data into its own reservation.

**Cost.** Such a segment is copied twice.

**Test.** `LargeSegmentTest` failed in three of its four shapes before.

## Writes with one copy

Beyond the reserve, every possible spare can be over 97.5% full. The segment then acknowledged writes with one copy, although other servers were up.

The config now has `lacks_spare_space`, at feature level 2, and the owner refuses new writes with `ENOSPC`, on which QEMU pauses the VM. Waiting would
also block the overlapping trims and every snapshot. Trims go on, since they free the space, and so do the writes that were in flight at the failure.

An independent test found that one failed device then stopped the overwrites of a two-server cluster, which has no reserve. Such a cluster
continues with one copy, as it does after the loss of a whole server (`FullSiblingTest`).

**Cost.** Overwrites of such a segment fail until its server returns or space is freed. Without space, P4 and P7 cannot both hold.

Another test saw that this exception also applied to three servers of which one drains. It now counts draining servers, which can be spares.

A spare that had just refused a write was excluded for 1 s, and did not count as a full store meanwhile, so new writes had one copy. It counts now.

**Open.** Trims, writes in flight and, with two servers, all writes have one copy. These options were examined, and none was built:

| option | why not |
|---|---|
| Refuse the trims. | A large trim spans every segment, so the user could free no space. |
| Let the writes in flight wait. | They block the overlapping trims and every snapshot. |
| Fail them. | The survivor has applied them, so `ENOSPC` would have changed data. |
| Use the last 2.5% of a full device for the spare. | A write that does not fit fails with `EIO`, and so can the overwrites of that device's other segments. |

**Tests.** `FullSpareTest.NoWriteIsAcknowledgedWithOneCopy` and `FullThirdServerTest`. The expected failures are its `KnownBugTrimHasOneCopy` and
`KnownBugWriteInFlightHasOneCopy`, and `FullSiblingTest.KnownBugOverwriteHasOneCopy`.
