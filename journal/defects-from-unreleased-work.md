# Defects of 0.4.0 that unreleased work revealed

A line of development after `a42655c` (last source change `5f755816`) was never released. It mixed features and speed work with
fixes, and one of its rules could lose a write. This entry keeps what it had learnt about defects that `a42655c` has too. A defect
that has been worked on since has its own entry in `bugs/`. The others were reproduced only on that line.

## Lost data and wrong answers

| defect | fix on that line |
|---|---|
| A replica whose first block has records in two layers counts as empty. | Count correctly. |
| One damaged log block fails a store, and a damaged last batch is dropped as torn. | Two copies of each commit, parity for the log, and a scrub of metadata. Small writes cost 8 KiB more. |
| A copy of a paused server displaces it and counts as a witness, which loses the original's last writes. | A moved store is a witness only if the whole write set has reported. The original returns once no segment depends on the copy. |
| A device past 97.5% drops its spares, which may hold a block's last intact copy. | A copy starts only if all of it fits. Otherwise the spare copies into its own reservation. |
| A write that only one replica can store is acknowledged with one copy. | A replay that lacks space makes the replica that is behind the authority, and the write fails. |
| A resize that reached no store is undone by a metadata recovery, which cuts off later writes. A snapshot or disk that was deleted and created again returns with its old content. | Commands that define content, size or snapshots wait until two stores have recorded them. Stores report where their data ends. |
| A delayed attempt of a command creates a deleted snapshot again, or deletes a disk after its retry was refused. | The state machine rejects an outdated attempt. |
| A truncated export is restored with `--raw` without an error. | None. |

## Requests that wait although their data is reachable

| defect | fix on that line |
|---|---|
| A server that restarts while it is cut from the metadata servers cannot register. A gateway that is cut from them can have no server bypassed, and cannot release a shared disk. No merge passes through an owner that changes. Seed 22292172. | Peers forward the bytes of an end-to-end TLS connection to the leader. |
| Of three gateways that share a disk, one never gets it. Seed 22096001. | The successor is the gateway that has waited longest. |
| A replica syncs through several generations, and a merge takes its own writes for abandoned ones. Seed 22451132. | Only versions that the source cannot confirm count as abandoned. |
| The survivor fails while the target of a move, or a former spare, is copying. | A replica that started empty copies only below its own records, so it stays a merge source. Skipping ranges without records lost trims, in 6 of 22,804 seeds. |
| A spare restarts after it has trimmed the generation of the bypass, and no longer covers. | It stores the ends of its first eight generations. |
| A spare restarts and is bypassed, and then the survivor fails. | The absent replica merges the former spare first, or below its own run. |
| The same, but the replica rejoined after writes that only a second spare has; or the generation changed; or its change log was trimmed. | Designed only: a partial merge that advances `gap.base`. It needs a model with four stores. |
| A syncing replica's change log overflows while the owner changes. | Designed only: store the last version of each earlier run in `Gap`. |
| The metadata majority fails during the sealed bypass of a paused spare, and the segment stays sealed. | Ask the survivor without sealing it. |
| The survivor and the owner fail before the owner has contacted the spare. | **Do not repeat this one.** It let the bypassed replica and the spare form a witness after a sealed change, which loses a write after an undetected rollback. Replaying the survivor's tail to the spare under the seal should be safe. |
| `attach --force` to a gateway that has just stopped answering fences a working owner. | The leader first asks that gateway. |
| Only other servers reach a bypassed server, its neighbour fails, and no gateway opens a relay: 128 s. | None; 2 of 12 runs, cause unknown. |
| One failed write, as on a full host file system, takes a store offline until a restart. A device that is mounted late stays out. | Reopen such devices. |
| A SIGKILL in the first 1.5 s of a device hang leaves the healthy devices locked. | The closer process always runs. |
| A false alarm makes a paused neighbour the only current replica. | A late server stays beside a silent one. |
| After a large report, a gateway pauses its reports, and a server of the paused rack becomes a spare. | Servers that have left the write sets do not count for the pause. |
| A device's long queue excuses any latency, although slowness lengthens the queue. | The excuse ends at four times the ratio of throughputs. |
| Direct I/O on a file blocks `io_uring_enter` for up to 200 ms while the disk's queue is full, and the server is declared down. | A kernel worker submits on a congested device. |

## Other

| defect | fix on that line |
|---|---|
| An evacuation fills a device past 90%, and writes get `ENOSPC` below the usable capacity: 10 of 30 seeds. | Extra replicas count against 97%. 4 of 100 seeds still failed. |
| Placement and the usable capacity ignore a server's index memory. | Convert memory to bytes at the cluster's mean ratio. |
| An idle device that hangs is not reported. | It commits every 5 s. |
| A new leader's first `status` counts running servers as not up. | It waits up to 2 s for their reports. |
| `LoadedDeviceThatBecomesSlow` and `FailedDeviceMovesOnlyItsShare` pass only with some seeds. | None. |
