# E32: `--format` refused an image with over 155,000 extents

**Found by.** An independent tester (a model) of the specifications.

**Symptom.** The import of an intact, fragmented qcow2 image failed.

**Cause.** The output of `qemu-img map` was read with the 16 MiB limit of configuration files.

**Fix.** The import follows the tables itself, 1 MiB at a time, and reads no output of qemu-img; see
`w42-truncated-image-is-converted.md`.

**Cost.** None.

**Tests.** `test_image_with_200000_extents`.
