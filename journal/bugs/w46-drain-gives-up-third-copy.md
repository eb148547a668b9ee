# W46: two drains beside a maintenance left a three-copy disk with two copies

**Found by** an independent tester (a model) of three-copy disks.

**Symptom.** Of five servers, one is in maintenance and two are drained. Both drains exit with 0, and the disk has two copies.

**Cause.** The admission of a drain counted a running server in maintenance, which the planner does not use. For the planner, three
servers in a ring were only a preference, so it chose a ring of two. The rules then took the copy count from the homes, as in
[W45](w45-return-drops-third-copy.md).

**Fix.** The admission counts the devices that the planner may use. `MoveToServer`, through which evacuation, exchanges and
rebalancing move positions, refuses to take the third server from a ring. The slot then goes to a server that is down, and its source stays
until that has copied it. The two-copy disks of the same template do not wait.

**Cost.** A drain or a conversion to three copies is refused if it needs the space or the copy of a server in maintenance.

**Tests.** `CopyCountTest.DrainIsRefusedIfTheThirdServerIsInMaintenance`, `CopyCountTest.DrainsWaitForAServerThatEntersMaintenance` and
`RingServersTest.EvacuationWaitsForADownServerOnlyWithThreeCopies`.
