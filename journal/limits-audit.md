# Audit of the documented limits

Every limit and warning in `docs/` of 0.3.0, and the defects noted but left in earlier work, were read with one
question: do the defaults lose data, give a wrong result or freeze a disk? "Run" means reproduced or tried; the
other verdicts come from reading the documentation and the code.

## Fixed by the audit

| case | finding | fix |
|---|---|---|
| "No restart is needed" after `metadata-server replace` | Run. Nodes learned only the addresses of leaders. After two followers were replaced and the old leader died, every running gateway lost the cluster for good. A first test passed all the same: replicas pass new configs on, so one failover still worked. | Map updates list the members; `metadata_replacement_test.cc`. |
| `server remove` "refuses if the server may hold the only copy" | Not with `--device`, and not after an expulsion. A removed device no longer counts as a possible last copy of a damaged block. | One check for all three; `problem_test.cc`. |
| "A pipe that ends early looks like a smaller image" | Run. The import exited with 0. Requiring `--expected-size` would break every documented pipe. | The size is checked against the image's GPT or MBR, for files too. **Still undetected** without a partition table, or with `--raw`, unless `--expected-size` is given. |
| An import recognizes six formats | Run with bzip2, which became a disk. VHD, VDI, QED, zip and tar had no check either. | They are refused. |
| A killed export leaves a snapshot, which grows without bound | Nothing showed it. | `gateway_down` names it. |
| A failed Paxos commit aborts the process | An NBD client could fill a shared file system through the log. | [Log limits](problems.md#log-limits). |
| Servers start on blank files, as after a failed mount | Run. The data returns with the files, but `status` advised starting servers that were up. | It names the devices. |

## Real, and passed to the work on their area

| case | area |
|---|---|
| The metadata majority fails between a seal and its commit. | bypass without a seal |
| The survivor and the owner fail before the owner has contacted the spare. | the same |
| A sole copy is cut off from the leader only. | the same |
| P8 covers a disk only after a request to each segment. | the same |
| A gateway waits 10 s for a relay after a slow reply; healthy devices are bypassed as slow. | failure detection |
| Writes wait if the last 10% of a device does not hold those in flight. | space reservation |
| An evacuation to two servers fails above 150,000 moves. | the same |
| Re-mirroring is held without end while three servers are down. | the same |
| A slot outgrows its device in a mostly empty cluster. | the same |
| The log overflows above 38% of metadata. | log space |
| Index memory is bounded by the data and the disk's size, but not by the server's RAM. **Open.** | the same |
| Damage to a sole survivor's last batch looks like a torn write; one damaged log block fails a whole store. | repair |
| Over TCP, which is not the default, a closed connection's writes can arrive after a reconnection. | endpoints |
| A fenced QEMU reconnects; QEMU and libvirt 9.0 default to no `reconnect-delay`. | the same |
| A cloned server replaces its namesake's devices; a local cluster reformats damaged files. | daemons |
| A majority of the metadata servers loses its data. | metadata recovery |

## No change

| case | why |
|---|---|
| Device paths change places at a boot. | Run on all servers at once. Devices are found by UUID, and nothing is copied. One event wrongly says "replaced". |
| A disk grows, and then its gateway restarts under QEMU. | Run with `qemu-io`, which reconnects and reads its data. |
| Revoking storage servers or a gateway freezes their disks. | Run. It is an explicit security action that must work at once. The devices are untouched, and `status` names the disks. |
| A wiped group of metadata servers bootstraps a new one. | Run. The first storage server that registers halts its leader. |
| Both copies can be in one rack. | Run with 4 to 9 servers in 2 to 4 racks, without such a segment. `copies_in_one_rack` reports it where capacity forces it. |
| An old image of a server or Paxos member can pass for a power loss. | It needs a restored backup while every witness is down. |
| Light disks have strict priority at a window of 1. | The smallest window is twice their outstanding work, so it is 2 once they keep the device busy. |
| Dead TCP clients hold a disk's 16 connections. | Sockets have keepalive. |
| A silent owner's writes fail with `EIO` on a `--shared` disk. | They were never acknowledged, and must not follow the new owner's. |
| `snapshot create` times out, and the snapshot appears later. | The command has failed, and the snapshot is a correct cut. |
| An export to a block device skips holes. | It writes zeros there; only a new file keeps holes. |
| SIGTERM ends a server that holds an only copy. | A shutdown must finish. No data is lost, and an event and `disk_unavailable` say so. |
| `disk recover`, `storage format`, `bench --uri` and `disk export` destroy data. | Each needs a flag that says so. |
| Checksums have 32 bits; leases need clocks within 10%; devices must honour a flush. | They are assumptions about hardware, not defaults. |
| `read_lease` is lowered during a partition; a credential's holder exhausts memory. | Neither is a default. |
