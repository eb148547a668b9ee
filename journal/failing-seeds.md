# The failing seeds of 0.6.0 and 0.7.0

Each seed replays with `petal_simulator --seed N -v` at its commit.

| seed | commit | failure | cause | state |
|---|---|---|---|---|
| 509006, 511646 | `4e21675e` | no intact copy of a block | Both reach a [lost index leaf](bugs/lost-index-leaf.md) and an overflow of a change log. | fixed in `5ef9007f` |
| 710018 | `ea71f2b7` | no intact copy of a block | A leaf is lost while the only peer is away, and the change log overflows. The peer's full copy installs the lost records. | fixed in `5ef9007f` |
| 511086 | `4e21675e` | `disk create` is refused | The test was wrong. Clones had filled both 8 MiB drives to 89%, over the limit of 85% for a new disk. | test replaced |
| 512982 | `26177bb5` | `server drain` is refused | The test was wrong. The leader had drained the only device of one of three servers, because it had damaged many blocks. | test replaced |
| 512076 | `26177bb5` | a shared disk's write is aborted | It was [sent during `metadata recover`](bugs/recovery-aborts-shared-write.md). | known issue |
| 514799 | `88bdc675` | a write waits forever | A former owner sent [a fill after the flatten had ended](bugs/fill-outlives-flatten.md). It could also return wrong data. | fixed |
| 515399 | `88bdc675` | `disk create` is refused | As 511086. | test replaced |
| 518316 | `88bdc675` | re-mirroring never ends | Segments had one or two stripes, and the planner counts the larger of a device's report and its slots' mean sizes. One device was too full by each measure, although a slot fitted. It now tries the reports alone, last. | fixed |
| 522243 | `bba8056d` | a write gets `ENOSPC` after zeroing | The other disks filled the cluster. The episode missed that, because `disk list` showed 0 used bytes for a disk between a move and the next report. It now keeps the last estimate. | fixed |
| 522655 | `bba8056d` | re-mirroring never ends | Four segments were twice as large as the mean that spares reserve. Their spare filled its device, and two copies then each waited for the space of the other's surplus replica. | known issue |
| 522818, 522854, 525104 | `bba8056d` | no intact copy of a block | A lost index leaf beside an absent server. | fixed in `5ef9007f` |
| 525118 | `bba8056d` | a write has one copy | The checker was wrong. The only metadata server died 5 ms after a new server's start, which it counted as registered. [No gateway can know](bugs/isolated-gateway-misses-added-server.md#what-the-gateway-cannot-know) of that server. | checker corrected |
| 534950 | `13619890` | a disk waits for a witness | The test was wrong. Its operator trusts a server whose only witness is a crashed restore command, but matched a former name of that command's gateway. | test corrected |
| 536380 | `13619890` | a write of new data takes 6.95 s | It waited for a copy to a device that was 95% full. The copy waited for the 5% that the device had allowed the gateways up to 7.5 s earlier. | known issue, without a test |
| 11000773 | `fb2200d0` | one running store has a flattened clone | The test was wrong. Stores at their pending limit delayed the response to `flatten_disk` by 1 s, and the episode crashed a server only then, after the flatten had ended with two copies. It now crashes it at the first fill, without waiting for the response. | test corrected |
| 11001837 | `fb2200d0` | a write has one copy | The second server's [tunnel to the leader fell silent](bugs/silent-tunnel-hides-server.md), and it tried its working direct path only after 2 s. | fixed |
| 157 | `fb2200d0` | `server remove` never ends | A server of a full cluster is lost, and another restarts. Eight moves and two third copies stay `syncing`, as in the [second wait on full drives](bugs/removal-waits-on-full-drives.md). Every segment has two current copies. | known issue |
| 11006807, 11007058, 11011509, 11019836 | `fb2200d0` | as 11000773 | They pass with its corrected episode. | test corrected |
| 11000061 | `fb2200d0` | a disk has its snapshot's content | The test was wrong. A rollback crashed after its commit, and its repetition lacked space. The episode now asks the global state before the repetition. | test corrected |
| 11002505, 11017121 | `fb2200d0` | requests fail after `metadata recover` | The recovery [dropped the attachment](bugs/seed-11002505-delayed-disk-record.md). | fixed |
| 11007563 | `fb2200d0` | disks stay unavailable after `metadata recover` | [Five terms under 10 s wrote no backup](bugs/seed-11007563-short-terms-write-no-backup.md), so a repaired rollback counted as a missing device. | known issue |
| 11008773, 11016884 | `3c68cbcc` | `ENOSPC` after the fillers were zeroed | The test was wrong. The other disks stored 97% of the usable capacity, but their listed sizes totalled 94%. It now measures them on the stores. | test corrected |
| 11019779 | `3c68cbcc` | a write of a shared disk waits over 6 s | Earlier bypasses had [spent the leader's budget](bugs/slow-device-exceeds-bypass-budget.md), so a slow drive stayed in use, and two changes of owner waited for it. | known issue |
| 11015813 | `3c68cbcc` | a flatten never ends | A takeover's only second server was full, which is the [known wait](bugs/w61-adopted-write-has-one-copy.md). The larger server had [exceeded the usable capacity](bugs/larger-server-keeps-its-limit.md) at the start of two outages. | known issues |
| 11015538 | `3c68cbcc` | `server remove` never ends | A server of a full cluster is lost, and another is paused. A bypassed spare and eight partial moves keep the space, which are [both known waits](bugs/removal-waits-on-full-drives.md). One segment keeps one copy. | known issue |
| 11201554, level 2 | `3c68cbcc` | a snapshot is not linearizable | A read [revealed a write above an incomplete cut](bugs/seed-11201554-read-reveals-write-above-cut.md). The first guess, that the checker was too strict, was wrong. | fixed |
| 11301178, level 3 | `3c68cbcc` | a shared disk's write is aborted | As 512076. | known issue |
| 10004202 | `3a6918aa` | a flatten never ends | A takeover's only second server was full, which is the [known wait](bugs/w61-adopted-write-has-one-copy.md). | known issue |

The fix for lost leaves changes the schedules, so it is weak evidence that those six seeds now pass. [Its own entry](bugs/lost-index-leaf.md) has replays on the same schedule.

## Totals

Seeds 514,000 to 538,499, in order. The 100,000 seeds of 0.5.0, at `e055b17`, had three failures and no wrong data.

| commit | seeds | failed |
|---|---|---|
| `88bdc675` | 4,500 | 3 |
| `92ef89ea` | 1,500 | 0 |
| `bba8056d` | 5,500 | 6 |
| `051fdba6` | 2,500 | 0 |
| `5b0c04c0` | 2,000 | 0 |
| `79abc537` | 1,000 | 0 |
| `1e65b204` | 2,500 | 0 |
| `13619890` | 4,000 | 2 |
| `8f6c30d6` | 1,000 | 0 |

The machine was saturated, and the seeds ran at a low priority. The simulator's profile is flat: no function takes over 6%.
`MIMALLOC_LARGE_OS_PAGES=1` saved 9% of the CPU time in one run of 16 seeds.

## The replaced tests

For 511086 and 512982, accepting a refusal would have ended these episodes early, and would have hidden a wrong one. Instead, the episode checks the
reason against `server list`, adds a server, and requires that the command then succeeds. A seed without a refusal keeps its schedule.
