# KL9: a truncated raw image could be imported (partly open)

**Found by** an audit of the limits; see `../limits-audit.md`.

**Symptom.** Without `--expected-size`, `disk import` accepted a raw file that was cut at a sector boundary, unless it had a partition table.

**Cause.** Only a GPT or MBR counted as a statement of the size.

**Fix.** An image without one must have the size that its superblock states: ext2 to ext4, XFS, Btrfs, F2FS, FAT, exFAT, NTFS, ISO 9660, SquashFS, EROFS, or an LVM
label. The first MiB is now read even if it begins with a hole, which used to skip every check of the header. libblkid reports such sizes only from 2.39, and Debian 12 has 2.38.

**What cannot be detected.** Take an image A of n sectors that states no size above n - 1 sectors, and let B be its first n - 1 sectors. B is the intact image of a smaller
disk, and it is A truncated. The command sees the same bytes and arguments in both histories, and must accept one and refuse the other. That holds for a database on a
raw disk, for plain encryption, and for the space behind the last partition or the file system. It also holds with `--raw`, since a guest can write any superblock and its export must
be restorable. Only `--expected-size` adds the missing fact.

**Rejected.** Requiring `--expected-size` for every file: a script would pass the size of the truncated file.

**Cost.** An intact image whose superblock overstates its size, such as one device of a multi-device F2FS, needs `--raw`.

**Tests.** `test_image_that_is_shorter_than_its_superblock_says_is_refused`. `test_raw_image_that_is_truncated_at_a_sector_is_refused` is the expected failure for the rest.
