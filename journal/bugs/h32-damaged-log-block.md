# H32: one damaged log block lost a whole store

**Found by** an independent test of the block store; item 2.16 had recorded it as a limit.

**Symptom.** One bit of the log flips on each of two running servers. No scrub notices. After a restart neither store opens.

**Cause.** Only `Open` read the log, and the log had no redundancy.

**Fix.**

- `MetadataScrubber` verifies the superblocks, commit blocks and log of a running store: every minute, for `disk scrub`, and at an orderly stop.
  It repairs any amount of damage from memory; a checkpoint supersedes the log.
- That cannot help a stopped store. So a new store also has one parity block for 64 log blocks, from which `Open` reconstructs a block. The parity blocks lie
  beyond the superblock's `block_count`, where 0.3.0 and 0.4.0 never look, so the format version stays. Parity needs no atomic
  update: a reconstructed block counts only if its chained 64-bit checksum matches.

An existing store takes its parity blocks from its free space at `Open`, and lists them in a table (`ParityTableTest`). That costs about 0.1% of its
capacity, and one more read of the log. One contiguous extent would need no table, but a fragmented device has none. Shrinking the ring would need a new format.
An independent test found that the table's parity stayed outdated after a downgrade. It is now rebuilt if an earlier release made the last commit.

**Not covered.** `Open` still refuses a store, and erases nothing, if damage since the last scrub hits: a store of an earlier release that this one has never opened with a sixteenth free; two blocks of a
group; a log that exceeds its ring; or the last group when a power loss has torn it too. The peers then restore its data.

**Cost.** The ring of a new store is 1.6% smaller. A batch that fills a log block writes one more block. The scrub takes at most 0.5% of a device's time,
and 250 ms of a stop.

**Tests.** `metadata_damage_test.cc` failed before. `metadata_repair_test.cc` damages each log block in turn, where `DamagedLogBlockFailsOpen` used to show
the refusal. The reproduction script passes.
