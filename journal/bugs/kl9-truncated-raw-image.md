# KL9: a truncated raw image can be imported

**Found by.** An audit of the limits; see `../limits-audit.md`.

**Symptom.** Without `--expected-size`, `disk import` accepts a truncated raw file that has no partition table or comes with
`--raw`, and a pipe that ends at its partition table's size.

**Cause.** A raw image does not record its size. Its first sectors are, byte for byte, the intact image of a smaller disk, so no
check of the file can refuse one and accept the other.

**Fix.** Partial. Without `--raw`, a file that ends within a sector is now refused; see `w44-encrypted-file-imported-as-raw.md`.
The rest is open, and `--expected-size` is the only protection.

**Rejected.** Requiring `--expected-size` for every file: a script would pass the size of the truncated file. Reading the sizes of
file systems: a list of formats again, which a guest can falsify, so it could not apply to `--raw`.

**Cost.** None.

**Tests.** `test_raw_image_that_is_truncated_at_a_sector_is_refused` is an expected failure.
