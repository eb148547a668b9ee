# A spare at 86% refused a trim, and writes then had one copy

**Found by** an independent test of the fixes for spares.

**Symptom.** One of three nearly full servers fails, and the guest rewrites its data and trims free space. A quarter of the later overwrites have one copy (P7).

**Cause.** A replica with a gap refused tombstones above 85% of its device, which one outage can reach. It was then bypassed for 1 s.

**Fix.** It takes them up to 98%, where the leader knows that the device is out of space, unless the log's overflow exceeds 15% of the device.

**Cost.** Tombstones can take space that re-mirroring needs. Another test showed that overwrites then get `ENOSPC`, where they used to get one copy
(`KnownBugTrimsDuringAnOutageMakeOverwritesFail`). A limit of 95% would avoid that, but would acknowledge writes with one copy again, which is worse.

**Beyond those 15%** the old limit applies, so that trims alone cannot fill a device. A faulty replica on a device over 84% full therefore sets `lacks_spare_space`
if there is no other spare. New writes wait up to 2 s for it to rejoin, and then get `ENOSPC`. The first refusal on a cluster that is really full takes those 2 s too.
The refused trim and the writes in flight have [one copy](2.22-spare-dropped-on-full-device.md#writes-with-one-copy).

**Tests.** `MetadataSpaceTest.SpareOfAFullClusterHasSpaceForTombstones` and `RefusedTombstoneTest.WriteAfterARefusedTrimHasTwoCopies`.
