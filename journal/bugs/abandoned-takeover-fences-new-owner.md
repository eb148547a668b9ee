# An abandoned `attach --force` fenced the owner of a later one

**Found by** an independent test of the tunnels. It was a regression that no release had.

**Symptom.** `disk attach --force --timeout 1` to a paused gateway failed, and the same command to another gateway
succeeded. When the paused gateway resumed within 2 s, it got the disk, and the other gateway's client was disconnected.

**Cause.** The leader checks that the client is still there before it runs a command. `AdminService::Attach` then waited
up to 2 s for the new gateway's answer, and committed without another check.

**Fix.** If the disk's record changed during that wait, the attempt fails with `Unavailable`. A client that still waits
repeats it, and is checked again. Handovers of a shared disk do not count as changes, or they could starve the command.
`AdminService::Recover` also waits before its commit, but is refused for an attached disk, so it fences no later owner.

**Cost.** One more attempt for a forced attach that overlaps another change of its disk.

**Test.** `AbandonedTakeoverTest.DoesNotFenceTheOwnerOfALaterTakeover`.
