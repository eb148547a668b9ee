# W56: a recovery enlarged a disk whose growing import was undone

**Found by.** Two independent testers (models), of takeovers and of restores.

**Symptom.** An incremental import grew a disk, and was undone while a server was down. After `metadata recover` the disk was larger again, and refused the increment.

**Cause.** A leader of 0.3.0 resizes a disk without updating the stores' records, so the recovery extends a disk to the last block of any replica. The outdated replica still had the import's blocks.

**Fix.** Only replicas that have reached the record's generation count. The record was stored after the writes of the others, so its size is the later fact.

**Rejected.** Counting only the newest replica, which may be a spare that holds few blocks.

**Cost.** None.

**Test.** `DiskRebuilderTest.OnlyDataOfTheRecordedGenerationExtendsADisk`.
