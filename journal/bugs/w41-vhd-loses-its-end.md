# W41: an intact VHD lost its end

**Found by.** An independent tester (a model) of deployment.

**Symptom.** `disk import --format vpc` of a VHD with Azure's or VirtualBox's footer exited with 0, and the disk lacked its last
sectors and the backup GPT.

**Cause.** qemu-img takes the size from the CHS geometry, which is rounded down, unless it knows the creator. Which creators it
knows depends on its version.

**Fix.** The size is always the footer's Current Size (`force_size_calc`). For every format, the import reads the size from the
header itself and refuses a conversion whose result has another one. A fixed VHD is recognised by its last sector and copied as
raw data: qemu-img looks at the first sector first, so it took a VHD header that the guest had written for the file's own.

**Rejected.** Checking the converted image against its GPT: it finds only some images, and a guest can write any table, so it
would refuse intact ones.

**Cost.** A VHD of Virtual PC gets slightly more sectors than its guest saw there.

**Tests.** `test_vhd_has_its_current_size_whatever_its_creator_and_geometry` and
`test_vhd_that_a_guest_wrote_to_a_fixed_vhd_is_not_interpreted`, with QEMU 7.2 and 10.
