# E27: `--format` with `--expected-size` refused every image

**Found by.** An independent tester (a model) of clones and backups.

**Symptom.** An intact qcow2 image was refused both with its file size and with its virtual size.

**Cause.** The option was compared with the file before the conversion, and with the disk after it.

**Fix.** The second comparison is made only for a pipe, whose size is unknown at first. A file that changes its size is refused
separately.

**Cost.** None.

**Tests.** `test_expected_size_is_that_of_the_file`.
