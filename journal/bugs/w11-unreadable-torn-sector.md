# W11: an unreadable torn sector destroyed the block's acknowledged data

**Found by** an independent test of the block store.

**Symptom.** Power fails during an unacknowledged overwrite, the torn sector reads as `EIO`, and the peer starts late. The delta
sync replaces the peer's intact block by the damage, and every later read fails.

**Cause.** The last batch could be acknowledged, so `VerifyData` did not dare to drop it for a read error. For the same reason, an
unreadable torn log block or commit block kept the whole store from opening.

**Fix and cost.** Those of [W3](w3-damaged-last-batch.md). The last batch is never acknowledged now, so recovery drops it whenever a
block of it is unreadable.

**Test.** `LastBatchTest.UnreadableBlockDropsAnUnacknowledgedBatch`, which failed before. The reproduction script passes.

**The same mistake elsewhere.** A format upgrade wrote both superblocks in one transfer, so one power loss could make both unreadable. They now go with
different commits; `FormatUpgradeWritesOneSuperblockAtATime` failed before.

## Still open

An unacknowledged write is complete and confirmed on one server, and is damaged there afterwards. All nodes stop, and the peer, which never
received it, starts late. The write then takes effect, and its block gives `EIO` until it is rewritten, although the peer had the older version.

Alone, the first server cannot know that the write was unacknowledged, so it must keep it. Returning to the older version later is legal only if no
read or snapshot has seen the write, and no replica records that. Recording it would not suffice: a peer that never received the write has the
same bits as one that acknowledged it and was restored from a recent image. In that history the older version is older than an acknowledged
write, which P2 forbids. So the result stays an error, never wrong data.
`KnownBugDamagedUnacknowledgedWriteReplacesTheLatePeersBlock` shows it.

**Closed in 0.6.0.** See [the decision](../damaged-tails.md).
