# A shared owner that was cut from some servers blocked the other gateway

**Found by** an independent test of the tunnels.

**Symptom.** The owner of a `--shared` disk reached the leader and at least one storage server, but not all that a pending
request needed. The other gateway waited until the partition healed.

**Cause.** The [fix of H14](h14-owner-without-storage.md) released the disk only if no server answered, and
[its extension](tunnel-keeps-isolated-owner.md) applied only in a tunnel. A release failed the owner's writes, so both were narrow.

**Fix.** A release [now seldom fails them](2.13-silent-shared-owner.md). Every owner now releases a requested disk once a member has
been silent for 5 s, unless a transfer to it progresses. It asks again when a current replica of each segment answers, and two
servers in all; the leader then bypasses the rest. An owner that has stopped with unfinished requests also releases during a
pending snapshot, whose cut it could never complete.

**Regressions**, found by an independent test of this fix:
- The owner also yielded if both servers of a segment were paused, and some of its writes then failed. It now asks the leader about each silent
  member, and does not count one that is down (`SharedOwnerTest.OwnerKeepsTheDiskIfNoGatewayCanUseASegment`). An older leader refuses that question, and the owner then yields.
- On a disk with two servers, a gateway that reached one home and a possible spare never asked again. It now tries 5 s after it has yielded
  (`SharedMirrorTest`). A [later fix](yielded-gateway-retakes-disk.md) limits those attempts.

**Cost.** The other gateway waits for 6 to 7 s. All requests of the gateway that has yielded wait until it reaches every segment.

**Tests.** `SharedOwnerTest.OwnerWithoutAPathToOneSegmentYieldsTheDisk` and `OwnerThatReachesOneServerYieldsTheDiskUntilItReachesMore`.
