# clients4-1: a Cinder volume got the slot count of its image

**Found by** an independent tester (a model) of the clients. The fix of W38 caused it; 0.6.0 does not have it.

**Symptom.** A volume of 1 GiB that was filled from a qcow2 image of 4 MiB had 32 slots instead of 512. On devices of 64 MiB, its writes got `ENOSPC` after 848 MiB.

**Cause.** The size at the creation selects the slot count. The driver extended a raw file before the import, but imported other formats at their own size, and resized the disk afterwards.

**Fix.** `disk import --min-size` gives the disk the volume's size from the start. `qemu-img resize` of the download was rejected, because it supports only some of the formats.

**Cost.** One more option. With Cinder's image cache, Cinder itself creates the first volume at the image's size, as with 0.6.0.

**Tests.** `test_converted_image_gets_the_slot_count_of_the_volume_size`, which fails without the fix, and `test_min_size_appends_zeros_and_cuts_nothing`.
