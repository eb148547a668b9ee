# The independent check of 0.6.0's promises

A model that wrote none of the product listed the promises, and checked them on real processes with the [black-box checker](../docs/blackbox-checker.md).
Other work kept the 32-core machine at a load of 20 to 400, so the stall limit was 15 s, and the times are upper bounds.

## Verdicts

*Final* means the five runs on `3cd160c0`: 1,119,169 requests, 444 outages, 888 snapshots read and 10 fences, without a violation.
Before that, 24 runs on commits from `88bdc675` to `13619890` recorded 5.4 million requests and 2,128 outages. None had a wrong read or a lost write.

| promise | verdict | evidence | commit |
|---|---|---|---|
| P1: acknowledged writes are durable | held | Final. One run used drives that lose and tear unflushed writes. Each copy was read back. | `3cd160c0` |
| P2: no old or torn block | held | Final. Every block was linearizable. | `3cd160c0` |
| P3: an expelled server completes no write | held | Final: 7 outages that outlast the expulsion timeout by design. | `3cd160c0` |
| P4: disks serve with one copy and a majority | **broken by a known wait** | Final had no stall over 3.94 s. In 2 earlier runs, 7 requests waited 15 to 16 s behind a clone's trim; see below. | `d66ce3be`, `13619890` |
| P5: exact snapshots, also of groups | held | Final: 888 snapshots, counting rollbacks and increments that were read as one. | `3cd160c0` |
| P6: old or empty nodes catch up | held | Final: wiped and restored storage and metadata servers. | `3cd160c0` |
| P7: two copies during an absence | held | Final. A server that was added behind a random partition got the second copy in 13 of 13 connected cases. In 17 others the [documented limit](../docs/promises.md#exact-limits) applied. | `3cd160c0`; `88bdc675` |
| P8: disks serve without metadata servers | held | Final: 4 kills of all of them. | `3cd160c0` |
| three copies survive two servers, or a rack and one more | held | 12 destructions on 9 servers in 3 racks, also with the leader and during growth; 4 site failures without one server. | `3cd160c0` |
| their stall: 0.5 s, or 1 s with a rack or the leader | met in 3 of 4 runs | Final: 0.36 s, 0.28 s with a rack, 0.49 s with the leader. One earlier run had 1.64 s during growth, which was not diagnosed. In the simulator, 144 such double losses stalled for at most 42 ms; `DoubleLossDuringGrowthTest` keeps eight. | `3cd160c0`; `07d8c00b` |
| a handover disconnects nobody | held | 12 handovers; at most 0.44 s, and 1.87 s in an earlier run. | `3cd160c0` |
| a rolling upgrade from `e850675` | held | 10 nodes in random order, with 20 faults between; 4 earlier orders. | `3cd160c0` |
| a paged index changes no answer | held | Four of the final runs, with `index_memory = "32K"`. | `3cd160c0` |
| clone, flatten, rollback, increments, renames and `resize --reconnect` | held | 477 random steps against a model, with power losses and killed commands; 3,102 steps earlier, also in a full cluster. | `3cd160c0` |
| a paused owner cannot undo a flatten | held | 39 flattens of a shared clone. | `88bdc675` |
| a bad increment changes nothing; a 1% change takes 1.1% | held | 60 damaged files and a wrong base were refused. The increment was 1.01%. | `3cd160c0` |
| `disk import` never guesses | held | 17 containers and a backing file were refused; 10 converted exactly with `--format`. | `3cd160c0` |
| metadata recovery keeps the data | held | Earlier recorded runs; the final ones did not draw it. | `88bdc675` to `d66ce3be` |
| vhost-user, through power losses | held | 60,479 requests of Linux guests. | `79abc537` |
| clean stops hide no old image | held | 20 random schedules: 221 reads and 72 listings. | `88bdc675` |
| a drive that dies in maintenance is re-mirrored | held | In 5.7 to 8.5 s, with an expulsion timeout of 5 s. | `88bdc675` to `3cd160c0` |
| `viewer` and `provisioner` | held | 42 commands each; all were allowed or denied as documented. | `88bdc675` |
| the Cinder driver keeps each volume's data | held after a fix | Random calls with crashes, against a real cluster and mocked Cinder modules. | `79abc537` |

The scripts for power losses, racks and the models are not in this repository. The [regression cases](regression-cases.md) have their own entry.

## What it found

| finding | state |
|---|---|
| [An adopted write has one copy](bugs/adopted-write-has-one-copy.md), and damage loses the block. | See that entry. |
| A lost leaf together with an abandoned write lost blocks in 8 of 229 schedules. | Now a wait. |
| A lost record replaced a peer's hole; `disk recover` dropped a replica that it could salvage. | Fixed. |
| A read of a reachable block waits behind a clone's trim that needs an unavailable segment of the parent. | Open: `KnownBugReachableBlockWaitsBehindATrimThatNeedsTheParent`. The checker does not excuse it. |
| Cinder could not delete a reimaged volume whose old and new disks both had clones. | Fixed. |
| After six pauses of 3 s of successive leaders, the silence of the leader and a server stalled writes for 1.9 s instead of 0.3 s. It was 0.3 s again 25 s later. | The cost of the longer election timeout. |

The first three come from random simulated schedules that damage only one server, so that no block may be lost. After the fixes, about 6,800 of them
on four commits had that one loss, no wrong read, and 69 waits for a lost leaf. Those waits need an overwrite or `disk recover`.

## Errors of the tests

| symptom | cause |
|---|---|
| A restored image had a damaged log. | A write of the killed process reached the device after the restore. Forcing that gave the same error in 15 of 38 restores; waiting for the device to close, in none of 37. |
| A stress script of 0.4.0 ended `unavailable`. | It ignored the advice of `metadata recover --accept-data-loss` to run `disk recover`. Following it, 4 of 4 seeds matched their model. |
| Earlier runs with a small `index_memory` paged none of the checked data. | With 32 slots, a replica of a 16 MiB disk is too small for a leaf. The option now selects four slots, and the metrics show leaves and misses. |
| Four runs with power losses ended early, without their read-back. | Two left a block device blank, which a server refuses by design. Two started a maintenance while the busy machine had a server bypassed, which is refused too. Three of these records were checked up to that point. |

## Limits of the fault model

| claim | judgement |
|---|---|
| A gateway without a leader cannot know of a new server that reaches no node on its side. | Agreed: waiting would break P8. A gateway that accepted connections could narrow it. |
| A syncing replica frees its replaced data after reading it intact from the current one, which is damaged later. | Agreed: two failures, and that copy was just verified. |
| An abandoned write can lose a block below feature level 3. | A defect of 0.5.0 that lasts through the upgrade, and no limit. It is listed. |
