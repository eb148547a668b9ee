# The black-box checker's exemptions

Several were added after a failing run, and so hid bugs. Each was compared with P1 to P8.

| exemption or gap | result |
|---|---|
| Faults started only after every disk had served. | Removed; [2.14](bug-2.14-p8-exclusions.md) is fixed. |
| Without a metadata majority, snapshot reads could stall. | Removed. |
| Without one, a disk with clients on two gateways can stall. | Kept. P4 needs the majority, and so does [a change of owner](bug-2.14-p8-exclusions.md). |
| A silent owner's writes could fail with `EIO`. | Narrowed to [the cases that remain](bug-2.13-silent-shared-owner.md). Those are open defects. |
| A killed gateway's connections can close late. | Kept. No process acts after `SIGKILL`, and the wait counts as a stall. |
| A request could wait behind an overlapping one without a copy. | Removed; [2.8](bug-2.8-overlap-with-unavailable-segment.md) is fixed for the sizes that the load sends. The longest such wait was then 1.1 s. |
| `--vhost-user` omits 12 faults. | `stop_neighbours` runs again. Its waits (2.10) came from 2.8 and from the checker: its reads during a stall exceeded the 16 requests that `qemu-nbd` accepts per connection. At most four such reads are in flight now. In a run without any, only write-zeroes waited, each beside a trim or write-zeroes without a copy. We attribute that to the guest's kernel, and excuse it. Nine other faults need NBD access or end the attachment, and two need `ENOSPC`, which virtio-blk lacks. |
| A device that does not open after bit flips is formatted. | Kept. With 5% of its blocks damaged it is a lost device, and the record must still show no lost write. |
| A new generation, or a spare that started to copy, ended a copy. | Removed. A server now holds a write until it leaves the map. |
| A bypass without a spare was trusted. | Removed. It excuses a wait only after an acknowledged write, and that write fails the new check `second copy` if another server was reachable. |
| Without a majority, the loss of any server excused all requests. | Narrowed to the segments with that server in their write set. |
| The stall limit was 15 s. | The default is 8 s. `make test` keeps 15 s for its busy machine. |
| The time of `disk attach` was not checked. | It has the stall limit. |
| Resizes were not covered. | A separate disk grows every 2 s. The disks under load do not. |

Two things are still trusted. A replica that the cluster drops from a map stops being a holder, and a write between two samples of the
map needs a reachable member of both write sets.
