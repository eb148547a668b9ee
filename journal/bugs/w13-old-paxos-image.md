# W13: a Paxos member with an old image elects a leader that lacks commands

Found by an independent test of replication.

## How it showed

Members 0 and 1 acknowledge a bypass while 2 is down. All nodes stop. Member 0 returns from an older image, with member
2, the stale storage server and a restarted gateway. Old data is served.

## Cause

Every node that starts has exactly the bytes that it would have after a power loss at the time of the image, with one
metadata server and one storage server dead since. P4 requires service in that run, and the nodes cannot tell the two
runs apart. So no rule of the metadata or storage servers can refuse only the first. Since 0.6.0, [both runs wait](../state-proof.md).

## Fix

The witnesses that do survive are now used:

- A running gateway was refused only until the restored epoch passed its own. It now sends its last term, and is refused
  by any other history.
- A peer that is reachable only through a third member is asked too (H25).
- A returning witness voted with its different log, and would have applied later commands on top of it. Members now
  compare the origin of the last chosen value, log the conflict, and keep both logs.
- A returning storage server halts the leader, and the recovery keeps its writes (W26).
- A damaged WAL no longer turns a member into an old image.

A gateway also keeps its last term and the installation ID in its runtime directory, and so stays a witness after its
restart. The read in the reproduction script therefore gets no old data, but the command is still missing until a recovery. The
default directory is on tmpfs, so this witness ends with a reboot of its host.

## Cost

Nine bytes in each Paxos message. A gateway writes 32 bytes for each map update. After a rollback that no store noticed,
a gateway that did waits for `metadata recover`.

## Tests

`test_gateway_witness.py`,
`ForkedLogTest.WitnessThatReturnsKeepsItsLogUnmixed` and
`MetadataForkTest.RunningGatewayDoesNotFollowTheRestoredHistory`. The former expected failure is now
`ForkedLogTest.OldImageWithoutAWitnessLeavesTheLogUnproven`.
