# W12: a rollback was accepted once its witness, the owner, had gone

**Found by.** An independent test of replication.

**Symptom.** A server returned with an image from just before the last acknowledged writes, while its peer was
down. It served old data, and the returning peer was reverted, (1) after a detach and attach, although the
running owner had revealed the rollback, (2) after a restart of the gateway, and (3) with an image of any age
that was taken during a metadata outage.

**Cause.** Only the owner's memory held its watermark. The leader asked no owner at a change of generation,
and forgot the answers of earlier seals.

**Fix.** The global state keeps a watermark for each segment, a lower bound of what its generation has
acknowledged. A replica below it is no witness, and a config that omits it is not applied. It has three
sources:

- A seal that fails records the highest watermark that the owner or any replica has shown.

- An owner sends its watermarks when it releases or loses the disk.

- A gateway stores each watermark in a mapped file before it acknowledges the write. Its successor reports
  those files before it registers. Nothing is flushed, because every older value is a valid bound too.

A lower bound alone was not enough. If the rolled-back replica becomes the only member before the gateway
restarts, the bound leaves no witness even after the intact peer has returned. So the watermark of an owner
that has released the disk, or has exited in this boot, is marked as final. It is then exact, and takes the
place of a sealed owner where no replica is a witness.

A segment whose change of generation keeps failing now counts as unavailable, so that `disk recover` accepts
it.

**Cost.** Two memory accesses for each write, a page in the runtime directory for each disk, and one more
Paxos round for every 32 disks at a gateway's restart. The commands and the snapshot field need feature level
2.

**Tests.** `owner_witness_test.cc` and `test_gateway_watermarks.py`.

**What remains.** The gateway's machine restarts or stays unreachable too, and the image is newer than the
last commit counter that the leader knows. Take two histories. In the first, the cluster loses power at the
moment of the image. In the second, it acknowledges more writes, and the image is restored. Every reachable
node has the same bits in both. P4 requires the first to serve with its one dead server, so the second serves
too. Only a flush on a third machine for each write could separate them.

A peer that returns compares its own watermark with the end of that generation. If it is higher, its store reports
`writes_missing`, and the leader keeps its replicas of that segment offline until an operator [ends the conflict](conflicting-histories.md)
(`ReturningWitnessTest`). The peer is still reverted if only the last writes in flight are missing, since no
watermark covers them.
`MissingWitnessTest.KnownBugRollbackIsAcceptedIfTheMachineOfTheOwnerFailsToo` shows the remainder.

**Later.** A second test found that the leader discarded the watermarks of a gateway that restarted after
two changes of owner. A segment now remembers the owner of its generation. The `final_watermark` searches in `spec/`
check the final watermark with rollbacks, merges and leases.

**Closed in 0.6.0.** See [the decision](../old-device-images.md).
