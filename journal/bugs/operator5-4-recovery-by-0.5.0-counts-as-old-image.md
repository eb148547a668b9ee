# operator5-4: a state that 0.5.0 recovered is refused as an old image (open)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A metadata server runs 0.7.0, returns to 0.5.0, is recovered by its `metadata recover`, serves, and is upgraded again without a reboot. Commands then fail with
"the global state lacks changes that the host ... has seen". A second `metadata recover` ends that, and keeps the disks.

**Cause.** 0.5.0 does not update the host memory, which keeps the last commit of the former identity. `WitnessedStorage::Load` refutes an image of another identity that has booted.

**Considered, not implemented.** An old image from before a recovery also has another identity that has booted. Member IDs are random and each identity counts from zero, so the host memory cannot order two of them.

- Accepting every other identity accepts that image.
- A list of the identities that the host has seen accepts an image from before the list began, such as one from before the last reboot.
- File times and clocks are no evidence, because a restore can set them.

So the refusal stays. The upgrade steps say to repeat the recovery with 0.7.0.

**Test.** `WitnessedStorageTest.KnownBugIdentityThatRanWithoutTheHostMemoryIsRefuted`. `ImageOfAFormerIdentityIsRefuted` has the image that a fix must still refuse.
