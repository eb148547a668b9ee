# W71: a recovery dropped the watermarks of the global state

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** A disk waited, because a gateway's watermarks had refuted the images of both servers. After `metadata recover` on an intact member, it served the old data.

**Cause.** The recovery rebuilt each segment from its config alone. The gateway had deleted its copy once the state had recorded it.

**Fix.** A segment whose replicas are all below the recorded watermark waits for `disk recover`, as for a watermark that a gateway reports.
The rebuilt segment keeps the watermark, unless its replicas have a later generation or `disk recover` has given it up.
It is no longer final, because the recovery cannot rule out a later generation.

**Cost.** None: such a segment also waited before the recovery.

**Test.** `RecoveryWitnessTest.WatermarkOfTheStateRevealsImagesOfBothMembers`.
