# A tunnel kept an isolated owner of a shared disk, and the other gateway waited

**Found by** an independent test of the tunnels. It was a regression that no release had.

**Symptom.** The owner of a `--shared` disk reached only one storage server, which reached only the other gateway or the
metadata servers. With one pending write on the owner, the other gateway's requests waited without limit.

**Cause.** That server carried the owner's tunnel, so the leader no longer revoked the owner for silence. The owner did not
release the disk either: the [fix of H14](h14-owner-without-storage.md) took an answer of any server for a path to all of them.

**Fix.** An owner that uses a tunnel releases a requested disk once any member of its write sets has been silent for 5 s.
While it uses the tunnel, it does not ask for the disk again until all members answer.

**Cost.** The other gateway waits about 7 s (0.4.0: about 4 s), and the old owner's sent writes fail with `EIO`. An owner in
a tunnel cannot tell this partition from a segment that is unavailable to every gateway. It releases a requested disk
then too, and all its requests wait until the segment or its direct path to the leader returns.

**Later.** [One rule for all owners](partly-cut-shared-owner.md) replaced this one.

**Test.** `TunnelledOwnerTest.ReleasesTheDiskUntilItReachesEveryMember`.
