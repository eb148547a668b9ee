# W42: a truncated qcow2 or VHDX image gave wrong blocks

**Found by.** An independent tester (a model) of clones and backups.

**Symptom.** `disk import --format` exited with 0 for a file that ended within its last compressed cluster, its last L2 table or
its last sector.

**Cause.** QEMU's block layer reads bytes beyond the end of a file as zeros. The import inferred the needed size from `qemu-img
check` and `map`, which omit tables and compressed clusters, and so allowed one cluster of slack.

**Fix.** `container_layout.cc` follows the tables of all seven formats, and requires every byte that the disk's content depends
on. A compressed qcow2 cluster's length is known only to a sector, and `qemu-io` and backup jobs leave intact files that end
within it. That one cluster is therefore inflated, or its zstd frame is delimited. qemu-img still checks and converts the image.

**Rejected.** Two designs without knowledge of the formats, both on paper. Serving the file over NBD and failing reads beyond its
end: the VMDK and Parallels drivers read beyond the end of intact files, and footers are found by the file's size. Converting
twice with different padding: no byte value is invalid in the tables of every format.

**Cost.** The build needs zlib and libzstd. A truncated copy on a larger block device stays undetectable: the formats have no
checksums.

**Tests.** `ContainerLayoutTest` cuts 39 images at every 509th byte, and converts the shortest accepted ones.
`test_truncated_image_is_refused_or_complete` runs the command on files and block devices with QEMU 7.2 and 10.
