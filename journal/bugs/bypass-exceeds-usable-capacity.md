# A cluster accepted data beyond its usable capacity while a server was bypassed

**Found by** a developer (a model) who [injected pauses into the tests](ci-sample-after-bypass.md).

**Symptom.** While a server was bypassed as slow, the cluster accepted too much, and the reserve no longer fitted the repair of one server.

| cluster of 64 MiB devices | fault during the fill | accepted data, of the usable capacity |
|---|---|---|
| each of these | none | 99.9% |
| six servers, three copies | one pause of 100 ms near the end | up to 103.1% |
| three servers, two copies | the same | up to 106.1% |
| four servers, two copies | one server is stopped for 80 of every 130 ms | 106.3% and 108.5% |

After the fill to 108.5% and the removal of a killed server, health was still `degraded` 45 s later. Without the fault it became `ok`.

`test_full_cluster_restores_three_copies...` and `test_full_cluster_refuses_only_new_allocations` failed for this under injection, and
`test_full_cluster_serves_overwrites...` has the same limit of 102%. They are right, and unchanged.

**Cause.** `SpaceLedger::UpdateQuota` took the sum of the stores' reports as exact whenever every store was up. The report of a store that is
bypassed or syncing lacks the writes that it missed, and a spare's bytes are not counted. The larger of two servers also lost its
[lower limit](larger-server-outgrows-its-peer.md) as soon as the smaller one was up, before that had copied anything.

**Fix.** The sum is exact only if every copy is current, whatever the reason for a bypass. Otherwise:

- For 10 s, the shares come from an upper bound, which assumes that only one copy of each new block was reported. A write that fits the reports
  but not that bound waits. It gets `ENOSPC` only if the reports alone leave no space.
- After that, the estimate from the mean replica of each disk decides, as for a server that is down.
- That mean underweighted the segments that lack a copy, so uneven data could make it too high and refuse a write below the capacity. A segment's first
  current replica now reports the missing copies too, and a store reports again when their count changes. The new fields need no feature level.
- Two unequal servers share the usable capacity until the smaller one is current.

**Rejected** without being built.

| design | problem |
|---|---|
| The estimate decides at once. | Just after a bypass it mixes reports of two configs, and an error upwards is a wrong `ENOSPC`. |
| The spares' bytes count as the missed data. | They include overwrites, and a syncing copy has no spare. |

**Cost.** Near the usable capacity, new data waits until the copies are current, for at most 10 s. The estimate lags by up to 1/128 of each
device, so a longer bypass can still admit about 1% too much, as an outage can. The [delay of one heartbeat](larger-server-keeps-its-limit.md) remains.

**A regression.** An independent tester (a model) of the fix got `ENOSPC` at 76 to 86% of the usable capacity on devices of 64 and 256 MiB. The upper bound counted the bytes of a sync as new data, and a write could
wait only where a leader answered, which it does not for a gateway of 0.5.0 or during an election. The estimate now stays in use after an outage, and always decides below feature level 3. Three of the tester's four cases then pass.

**Still open.** A share does not include what its device has yet to copy. If no leader raises it during a sync, the copied data uses it up, and new data gets `ENOSPC`: at 85% in the fourth case, which reached 90% before the fix.
From the code, an election within 10 s of a bypass can also fail a write that would have waited. Both need a sync or writes of the size of the free capacity.
The fix is kept, because the earlier defect could leave segments with one copy. The expected failure is `SyncingFillTest.KnownBugSyncUsesUpAShareWithoutALeader`.

**Tests.** `SyncingFillDuringUpgradeTest`, `BypassedFillTest` (a pause, a slow server, a long bypass and an unreachable server reached up to 112% without the fix) and `SyncingSmallerServerTest`.
