# W23: a write failed with `ENOSPC` after changing blocks

**Found by** the simulator (item 1.11), and shown on real processes by an independent test of devices.

**Symptom.** Two gateways each wrote 32 MiB to devices with space for one such write. Both filled the devices, and a
refused write had changed part of its range.

**Cause.** A gateway counted only its own claims, against a report of the free space that could be seconds old.

**Fix.** At feature level 2, each lease renewal carries the gateway's reservation for that store, and its reply has the
exact free space and the other gateways' reservations. A gateway publishes its claim before it checks the sum, so of two
racing gateways at least one sees the other. It then withdraws its claim and tries again after a random delay, for up to
2 s. A reservation is an absolute number, so a lost or repeated message does no harm.

Small claims skip that round trip. Each reply states an allowance, which is 5% of the device divided among the connected
gateways. All allowances fit above the 90% limit, however outdated the replies are.

The first version reserved a request's whole length if that fitted. An independent test showed that a long
overwrite then made other writes fail in a half empty cluster. Only new blocks are reserved now; see
`RefusedZerosTest.LongOverwriteLeavesTheFreeSpaceToOthers`.

Rejected: undoing a partial write needs the old data, and space for it. Waiting for space would block the trims that
overlap the write, and every snapshot.

**Repair** first ignored those grants, and could take the space of an admitted write. It now leaves free the reservations, and the highest allowance
of the last 5 to 10 s (`AdmittedWriteTest`). A copy that fills a device can pause for that long.

**What remains.** A merge, a catch-up under a seal and a spare's overwrites [respect grants for only 3 s](merge-takes-granted-space.md), because requests wait for them, and older levels have no
reservations. A write that then finds every replica physically full may have changed blocks. NBD reports that as `EIO`, whose outcome is unspecified,
and not as `ENOSPC`. `KnownBugRepairTakesTheSpaceOfAnAdmittedWrite` shows it.

**Cost.** An extent query on each of its segments and one more round trip, for a write that exceeds the allowance, or that needs new space on a nearly full device. Two
optional payloads and six reply flags in the data protocol.

**Test.** `SpaceReservationTest`, with 2 and 12 gateways. `SpaceRaceTest` runs at both levels.

At level 2, seeds no longer reach the marks `storage.out_of_space` and `client.withdraw_write`. The fix first dropped them
from `simulator_seeds`, which a review found weaker. `simulator_seeds_level_1` now requires them of the same seeds.
