# A truncated Glance image gave a volume with wrong blocks

**Found by** an independent tester (a model) of the fixes to imports.

**Symptom.** A qcow2, VMDK or VDI image without its last MiB gave an `available` volume, in which those blocks were zeros.

**Cause.** The driver converted with `qemu-img`, which reads zeros beyond the end of a file, and so bypassed the checks of `disk import --format`.

**Fix.** After its own checks for references to other files, the driver imports with `--format`, and then grows the disk.

**Cost.** Such a disk gets the slot count for the image's size, not the volume's, as a clone of a cached image does.

**Test.** `test_download_uses_the_declared_format` in `test_openstack_images.py`.
