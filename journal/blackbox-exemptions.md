# The black-box checker's exemptions

Several were added after a failing run, and so hid bugs. Each was compared with P1 to P8.

| exemption or gap | result |
|---|---|
| Faults started only after every disk had served. | Removed; [2.14](bugs/2.14-p8-exclusions.md) is fixed. |
| Without a metadata majority, snapshot reads could stall. | Removed. |
| Without one, a disk with clients on two gateways can stall. | Kept. P4 needs the majority, and so does [a change of owner](bugs/2.14-p8-exclusions.md). |
| A silent owner's writes could fail with `EIO`. | Narrowed to [the cases that remain](bugs/2.13-silent-shared-owner.md). Those are open defects. |
| A killed gateway's connections can close late. | Kept. No process acts after `SIGKILL`, and the wait counts as a stall. |
| A request could wait behind an overlapping one without a copy. | Removed; [2.8](bugs/2.8-overlap-with-unavailable-segment.md) is fixed for the sizes that the load sends. The longest such wait was then 1.1 s. |
| `--vhost-user` omits 12 faults. | `stop_neighbours` runs again. Its waits (2.10) came from 2.8 and from the checker: its reads during a stall exceeded the 16 requests that `qemu-nbd` accepts per connection. At most four such reads are in flight now. In a run without any, only write-zeroes waited, each beside a trim or write-zeroes without a copy. The guest's kernel causes that (see below), so it is excused. Nine other faults need NBD access or end the attachment, and two need `ENOSPC`, which virtio-blk lacks. |
| A device that does not open after bit flips is formatted. | Kept. With 5% of its blocks damaged it is a lost device, and the record must still show no lost write. |
| A new generation, or a spare that started to copy, ended a copy. | Removed. A server now holds a write until it leaves the map. |
| A bypass without a spare was trusted. | Removed. It excuses a wait only after an acknowledged write, and that write fails the new check `second copy` if another server was reachable. |
| Without a majority, the loss of any server excused all requests. | Narrowed to the segments with that server in their write set. |
| The stall limit was 15 s. | The default is 8 s. `make test` keeps 15 s for its busy machine. |
| The failover from one server had the same limit, and one copy passed for 5 s. | Both have a quarter of it. At a load average of 130 on 32 cores, the longest such failover in 240 s of faults took 0.36 s. |
| The failure of any gateway excused a failed snapshot. | Narrowed to the gateways of the snapshot's disks. |
| The time of `disk attach` was not checked. | It has the stall limit. |
| Resizes were not covered. | A separate disk grows every 2 s. The disks under load do not. |

## Review

By an independent review, which also [narrowed the allowed errors](bugs/2.13-silent-shared-owner.md).

**A guest's trims.** The cause is proven. In the guest's kernel, Debian's Linux 6.1.197, `blk_ioctl_discard` and `blk_ioctl_zeroout`
(`block/ioctl.c`) and `blkdev_fallocate` (`block/fops.c`) hold `filemap_invalidate_lock` of the whole device while they wait for the
request. `qemu-nbd` trims and zeroes through these calls. Without the exemption, a run of `stop_neighbours` had 23 stalls over 2 s, all of trims
and write-zeroes. The exemption stays, with a test of its limits. NBD clients check the same gateway code without it.

**Joint copies.** The checker already required service from successive spares, move targets and spares across a takeover, while the map
listed them. It excused the wait if the map dropped such a holder too early. A dropped holder must now have a successor in the map;
three cases of `test_joint_copy_must_serve` fail without that. No fault aimed at these histories either, so `joint_copy_faults.py` adds
three. At `54fbec4`, one of eight runs of `merge_successive_spares` waited for the survivor, in the known gap of a server that
rejoins after its spare was replaced.

**Still trusted.** A write between two samples of the map needs a reachable member of both write sets. A config that no sample
shows is unknown, so brief writes with one copy go unnoticed, and can cause [a false alarm](bugs/catch-up-tries-paths-in-turn.md).
