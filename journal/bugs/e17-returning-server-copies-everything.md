# E17: a returning server copied whole segments for a few missed writes

**Found by** an independent tester (a model) of three-copy disks and placement.

**Symptom.** A server of a three-copy disk misses 96 KiB of writes, and copies 20 MiB. During its absence, a second failure had made substitutes current.

**Cause.** A sync chose its source at random. The change log of a substitute starts at its copy, so it could not list the missed writes.

**Fix.** If the first source needs a full copy, `DeltaCopier::ChooseSource` asks the other current replicas.

**Cost.** One more call to each of them before such a copy.

**Test.** `SyncSourceTest.ReturningHomeCopiesFromAReplicaWithTheChangeLog`.
