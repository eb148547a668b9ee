# W50: after `metadata recover`, a repeated delete destroyed a newer object

**Found by** an independent tester (a model) of restores.

**Symptom.** A disk or snapshot was deleted with `--request-id`, and created again. After a recovery, the repeated deletion deleted the new one.

**Cause.** The recovery took disks from the devices' records, but keys only from a backup that can be 10 minutes old.

**Fix.** One rule: a device writes the keys of all earlier requests before any disk record. Every map update carries the new `RequestRecord`s, and
`RebuildRequests` takes their union. So whichever device shows the newer object also has the key, whatever the command, the leader or the fill.

A key can now survive without its effect, if the command was never confirmed. Each record therefore lists the epochs of the disk records that it
changed. If the recovery finds only older ones, the repetition is refused, since it may neither succeed nor run again.

**Replaced.** The first fix listed what each repetition could destroy, and made the creation of such a thing wait for a backup. It grew with each find
([commands-2](commands-2-recovery-forgets-more-request-ids.md), [commands-3](commands-3-overlapping-creation-skips-backup.md)), and still failed after a change of leader and on full devices.

**Rejected.** A backup before each success: it blocks the leader, and misses a command that has timed out. Keys in the disk records: a deleted disk has none.
Refusing unknown IDs after a recovery: a new ID looks the same.

**Cost.** It needs feature level 4. Each device reserves 256 KiB for keys, which it receives and rewrites at each start, and writes one more block for each
new key. A table that grew on demand kept full devices from confirming deletions. Small devices and large snapshot groups need [a further rule](commands-7-groups-evict-request-ids.md).
A command with an ID that changes no disk waits for a backup.

**Tests.** `RequestIdTest` and `UndoneRequestTest`.
