# `metadata recover` aborts a shared disk's write

**Found by** simulator seed 44079639 at `ed71a36`, and 47004825 at `642b060`.

**Symptom.** The owner of a `--shared` disk has a write in flight when `metadata recover` fences the stores. The other gateway acquires the recovered disk first, and the write
fails with `EIO`. No data is lost or wrong.

**Cause.** The recovery skips 1,024 layers. The former owner finds its write stored below the head layer, and cannot tell that from a snapshot that the other gateway
has taken meanwhile. Acknowledging a write that such a snapshot holds would break P5.

**Open**, except [for QEMU](takeover-error-pauses-vm.md). Two fixes were rejected on paper:

| option | reason |
|---|---|
| Skip no layers. | The former majority may have told a gateway of a layer that no store has seen. |
| Send the newest snapshot's layer in the disk's view. | It changes the protocol, and the write's missing parts would be issued in another layer than its stored ones. |

The checker accepts this abort only for a write that was sent before the recovery began, so a seed that sends one during the recovery still fails,
as 11301178 does at feature level 3. Accepting it for every write that is pending at the end of a recovery passed that seed, but would widen an exemption for an open bug.

**Test.** The expected failure `SharedDiskRecoveryBugTest.KnownBugMetadataRecoveryAbortsAStoredWrite`.
