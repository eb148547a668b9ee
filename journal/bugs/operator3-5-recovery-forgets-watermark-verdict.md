# operator3-5: a recovery served images that a watermark had refuted

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 has it too.

**Symptom.** Both servers returned from recent images, and the disk waited, since its replicas were below the recorded watermarks. The metadata was then lost.
`metadata recover` succeeded without a warning, and the disk had old data.

**Cause.** Only the global state had those watermarks, and nothing started a backup for them. The images had meanwhile followed the same term beyond the position in the host's memory.

**Fix.** A seal that finds a current replica, and all others that answer, below the watermark starts a backup at once. The recovery [already obeys](w71-recovery-drops-watermarks.md) the watermarks of a backup.

**What failed.** The first fix compared only the watermark, and the reproduction still served old data. After a detachment, the bound is the base of the next generation.

**What remains.** The metadata and the gateway's memory can be lost between the registration of the images and that backup, which takes one seal and one write.

**Cost.** One backup for each batch of such segments, under each leader.

**Test.** `RefutedImageTest`.
