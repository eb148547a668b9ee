# A refused write of one block had been stored

**Found by** an independent test, as a lead from reading `RefuseWrite`. The simulator reproduced it.

**Symptom.** A write failed with `ENOSPC`, and later reads returned its data.

**Cause.** A replica can apply a retry just before the gateway withdraws the write. The second space check then sees an
overwrite, and admits it. If a snapshot had begun, the block counted as shared, and the write was refused.

**Fix.** Before it refuses a withdrawn write of one block, the gateway reads that block. If the data is there, it sends the
write again, which succeeds.

**Cost.** That read.

**Test.** `WithdrawnWriteTest`.
