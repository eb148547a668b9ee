# clients-7: a volume from a cached image held only zeros

**Found by** an independent tester (a model) of the clients.

**Symptom.** A metadata outage interrupts a creation from an uncached image, directly after `disk create`. Cinder reschedules it. The volume is then `available` and bootable, and empty.

**Cause.** The cleanup of the first attempt failed too, which Cinder ignores. The next attempt found the image in the cache, and took `already_exists` of `disk clone` for success.

**Fix.** While a volume is still being created, a clone of another volume replaces an existing disk of its name. A repeated call for an `available` volume keeps the disk.

**Cost.** A clone runs two more commands.

**Test.** `test_clone_ignores_the_disk_of_an_earlier_attempt`.
