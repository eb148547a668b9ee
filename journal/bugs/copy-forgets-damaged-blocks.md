# A new replica forgot blocks that it had copied as damaged

**Found by** an independent test of the core.

**Symptom.** The source of a copy returns bad data for over 4,096 separate ranges, and recovers during the copy. Health becomes `ok`, but the
new replica has no data for some blocks. They are lost with the source's device.

**Cause.** Beyond 4,096 ranges, `Healer` tracks whole groups, which include blocks that are not yet copied. A step of a pass read such a range,
waited for its peers, and then removed all of it, with the damage that the copy had installed meanwhile.

**Fix.** A step keeps the blocks that were reported while it ran. With groups, every report also counts as new damage, so no replica is dropped before it
has been asked for that block.

**Cost.** More passes while thousands of ranges are damaged.

**Test.** `ScatteredDamageTest.CopyFromASourceThatRecoversForgetsNoDamagedBlock` left 20 blocks damaged before. The reproduction script passes.
