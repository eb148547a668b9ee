# Where the third copy goes

## Problem

Plain chained declustering puts segment `i` on slots `i` to `i + 2`, and needs every three consecutive slots on different
servers and racks. That cannot be required here. Three servers or three racks can color a ring in that way only if its size is
divisible by 3; the default is 32, and a disk's size of ring is fixed. Rings of 0.5.0 also contain A-B-A.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Recolor a ring when its disk is converted. | Impossible for 32 slots in three racks, and it copies up to two thirds of the data. |
| Store a third device for each segment. | It doubles the placement state, and the planner would need a second kind of move. |
| Skip to the next slot in a third rack, however far it is. | The first position that a new third rack gets becomes a home of all 32 segments, on one device. The planner also cannot give up rack separation for a full rack. |
| Skip for a rack within five slots, and for a server without a bound. | |

Five is the smallest window that works: the seam `A B | A B C` of a 32-slot ring in three racks needs it, and a run `A B A B A`
is repaired by one move to `A B C B A`, which breaks no other window. A slot then holds at most five segments.

The first two homes do not depend on the count, so a conversion copies exactly one replica of each segment, and disks of both
counts can share a template. That keeps the triples at about one for each template position: 13,350 at 1,008 servers, against
405,881 for random rings. Halving the positions would halve the risk from simultaneous failures, but one position would be
14% of a server, twice the tolerance of balancing.

## Moves that shift homes

A move can change which slot is the third home of up to five segments, and so load servers that it does not name. Among three
servers it changes no server's load at all. Balancing by the old gain, which assumes that a position's load goes from source to
target, would not terminate there. So the planner predicts the shift. Strict balancing makes no move that has one, relaxed balancing
computes the exact change of the sum of squares, and a full device sheds no position whose data would return to its server.

The first version charged a target for the whole slot. The simulator then found a full cluster of four servers that never evacuated
one: each survivor lacked one segment, and was charged for three. The target is now credited for the third homes that it loses.

In 10,000 random clusters of four to seven servers, filled to 40 to 90% with one to four disks, 5 moved slots forever: a device shed
a slot, and the shifted homes overfilled another. Checking those devices left 5 of 40,000, all with a third home outside its window,
which the model does not count. Relief now neither moves nor creates such a home, and all 40,000 converge.

In the growth simulation (seed 1, 240 to 1,008 servers), the worst server is 7.1% from the mean and the moved bytes are 1.01 times
the minimum; two copies have 7.2% and 1.005. Evacuating 40 servers took 98 ms of CPU against 55 ms, in one run of an `-O1` build.

## The reserve

One reserved server is enough for a second copy of everything after two losses, but not for the third. Reserving two as soon as
any three-copy disk exists would let one empty disk make a full cluster refuse writes. So the second server is reserved in
proportion to the data with three copies. The price: a full cluster with a mix can lack the space to restore every copy after two losses.

## Reads

The closed form for two copies relies on each segment joining two adjacent slots. With skipped slots there is none, so the gateway
levels the shares: each segment in turn gives its reads to its least loaded stores, for 40 sweeps. For every pair of failures in
a 32-slot ring, that leaves each survivor within 2% of the mean. The load that stores report corrects the rest, such as the extra
writes of a slot with five segments. [Failures](../docs/failures.md#three-copies) has the measurements.

The first version took full steps from the start. On three servers with 11, 11 and 10 slots, segment 0 then absorbed the whole
imbalance: 900 reads of it went 0, 452 and 448 to its replicas. The first guess, a stale load report, was wrong. The first 16 sweeps are now damped.
