# E19: after a drain, copies stayed in one rack

**Found by** an independent tester (a model) of three-copy disks and placement.

**Symptom.** Of servers in the racks a, a, b and c, the last is drained. Segments keep both copies in rack a, although a ring could alternate.

**Cause.** A run of positions has to change rack, and `RepairRacks` moved one at a time. With one server in rack b, each such move makes a server its own neighbor.

**Fix.** If a step has found no move, `RealignRing` moves all misaligned positions of one ring at once.

**Cost.** That step copies up to half of the ring's slots. It copies the planner's model, so a step tries only as many rings as copy 65,536 devices. The first fix applied only up to 16 servers.
As for any move between two racks, the scatter width of 32 goes first, so a single server can be the peer of no more than 32 others.

**Tests.** `TwoRackPlannerTest`.
