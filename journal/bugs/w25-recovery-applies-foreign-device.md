# W25: a recovery applied a device of an earlier installation

Found by an independent test of metadata recovery.

## How it showed

After H12, the advised `metadata recover` deleted one live disk and mixed a trial's blocks into another.

## Cause

Every device that had ever been registered counted as a member, and disks were matched by number.

## Fix

`SelectMembers` compares installation IDs. With a state that the operator supplied, foreign devices are omitted and not
fenced. Without one, the command cannot tell which installation is meant, and refuses. A backup of another installation
is never loaded.

Devices of released versions have no ID. They are refused if two have one store number, or if one uses the disk numbers
of older stores that share no term with it and never heard of its number.

That still accepted a foreign device with the number of a missing one, if there was no state. Stores are now grouped by the
random values that they share: terms, owner instances, attachment IDs and snapshot keys. The command refuses if two groups
use one disk number. A local device of 0.4.0 that shares none of these with its peers is refused too.

A device of 0.3.0 has only one such value, its last term. Without a state, a foreign one is identical to a local one that
missed a change of leader, so no fix is possible. `--device-count` finds it unless a local device is missing as well.
The refusal of [unlinked stores](recovery-misses-old-fork.md) stops it too, unless its replicas are at the versions of the local ones.

The survey also used whichever of a device and its copy answered first. It now refuses.

## Cost

One more round of requests, which lists the inventories before the fence.

## Tests

`StrayDeviceTest`, at three pairs of feature levels, and
`DuplicateServerTest.MetadataRecoveryDoesNotChooseBetweenADeviceAndItsCopy`. 0.6.0 [refuses](../recovery-without-guesses.md) the
remainder. The reproduction script no longer applies: it
waits for the leader to ask for a recovery. The tests run the recovery without that request.
