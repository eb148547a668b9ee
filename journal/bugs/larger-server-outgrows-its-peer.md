# The larger of two servers accepted data that its peer could not copy

Seed 200968 failed with `ENOSPC` after the episode "full drives" had zeroed its fillers. The first guess was an outdated
quota. The trace showed two other causes.

**In the product.** The cluster had servers of 8 and 16 MiB. Without a server reserve, only each device's own fill limited new
data. While the smaller server was away, the larger one therefore accepted more than the usable capacity. After the
return, the sync stopped with `the device is full`, and the disk kept one copy with both servers up, until a third was added.

A server that is up alone now accepts at most one copy of the usable capacity, counting expelled servers. Equal servers keep the
limit of 90% for each device. `UnequalServersTest` wrote 52 MiB into a usable capacity of 21 MiB before the fix.

**In the episode.** Two snapshots and two clones of the workload's own disk held 7.4 MiB, which is all that such a cluster admits.
`ENOSPC` is then the right answer, with or without fillers. The episode now adds servers while the other disks alone, by their
listed sizes, take over 95% of the usable capacity. Space that a filler fails to free is not in that sum, so it still fails the seed.

Seeds 11008773 and 11016884 showed that the listed sizes do not suffice. They are extrapolated from reports that are up to 5 s old, and omit a replica that has
since become current. Both seeds listed 94% of the usable capacity and stored 97%, which the stores' own metadata brought to 100%. The episode now reads those sizes from the stores.

[The first half second](larger-server-keeps-its-limit.md) of an outage is still open.
