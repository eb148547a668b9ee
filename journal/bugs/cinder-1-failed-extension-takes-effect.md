# cinder-1: after a failed extension, clones and smaller extensions failed

**Found by** an independent tester (a model) of the Cinder driver.

**Symptom.** The storage servers pause during an extension. `disk resize` commits, and returns `unavailable`. Cinder keeps the old size, and each later clone or smaller extension fails with "cannot shrink".

**Cause.** The driver assumed that a disk has the size that Cinder lists.

**Fix.** It never asks for less than the disk's size.

**Cost.** Such a disk and its clones are larger than their quota counts. An extension and a clone run one more command.

**Test.** `test_volume_is_usable_after_a_failed_extension_that_took_effect`.
