# With a rack down, writes got `ENOSPC` on devices that were 65% full

**Found by** an independent test of replication.

**Symptom.** Three of nine servers stop at 80% of the usable capacity. Writes to holes fail.

**Cause.** Each spare reserves its whole segment. The spares of three servers reserved 32% of each remaining device, which `GetWriteLimit` withheld from new data.

**Fix.** While more than one server's capacity is down, each device accepts 2% of new data whatever its spares reserve. A change of leader grants that again.

The first version released all reservations beyond one server's share. An independent test filled that space, after which a fifth of the overwrites on other disks failed.

**Left.** Further new data gets `ENOSPC`, and `status` shows that lower usable capacity. Six servers cannot hold two copies of the usable capacity of nine, so
either new data or overwrites must fail.

**Cost.** Where the spares' reservations do not fit anyway, overwrites run out of space up to 3% of a device sooner.

**Tests.** `RackOutageTest`, of which one case failed before each version.
