# clients3-2: a rescheduled clone had the content of a later reimage of its source

**Found by** an independent tester (a model) of the clients. Earlier fixes had caused it.

**Symptom.** A volume is cloned, and then reimaged or reverted. The clone's flatten fails in an outage, and Cinder reschedules it. The clone becomes `available` with the source's new content, and the old data is gone.

**Cause.** Since [cinder-3](cinder-3-flatten-fails-extension.md), a source may change once its clone's disk exists. The cleanup of the failed attempt, or the
[next attempt](clients-7-rescheduled-creation-keeps-empty-disk.md), deleted that disk and cloned the source again.

**Fix.** Both keep the disk of a volume with a `source_volid`, unless it has neither a parent nor a generation, and so is empty. Only the volume's own deletion removes it.

**Cost.** A clone that ends in `error` keeps its disk until it is [deleted](cinder-2-failed-creation-leaks-disk.md).

**Test.** `test_rescheduled_clone_keeps_the_content_before_a_revert`.
