# With a rack down, writes got `ENOSPC` on devices that were 65% full

**Found by** an independent tester (a model) of replication.

**Symptom.** Three of nine servers stop at 80% of the usable capacity. Writes to holes fail.

**Cause.** Each spare reserves its whole segment. The spares of three servers reserved 32% of each remaining device, which `GetWriteLimit` withheld from new data.

**Fix.** The reserve covers one server, so spares withhold only that share of their reservations. Copies still withhold all of theirs. The usable capacity and each
device's 90% still apply, so no state is fuller than if the same writes had preceded the outage.

**Cost.** New data can take space that the re-mirroring of several servers would have used. Their segments then keep one copy until a server returns or is added.

**Test.** `RackOutageTest` failed before.
