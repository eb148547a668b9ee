# A queue whose used index had wrapped to 0 needed no stop mark

**Found** during development, from the fix of [W15](w15-incomplete-migration.md), and reproduced with a guest that made exactly 65,536 requests.

**Symptom.** The VM migrated while the source's gateway was down, and the destination let the guest run.

**Cause.** The index has 16 bits, and the gateway took 0 for a queue that was never used.

**Fix.** A completion's length is at least 1, so the ring's last used entry tells the two apart. Such a queue gets a mark, and needs one at
the first start in a QEMU. Later starts ignore that entry, in case a driver keeps it across a reset.

**Cost.** Earlier builds of 0.5.0 wrote no mark at that index, so one in 65,536 of their used queues is refused. Release 0.4.0 wrote it.

**Tests.** `QueueWhoseUsedIndexWrappedToZeroNeedsAndGetsAStopMark` and the two after it.

**The same mistake elsewhere.** A review of this fix found that a base of 0 was never taken for a saved one, so a guest with a stale used index ran.
At a device's first start it now is; `DestinationTakesABaseThatWrappedToZeroForAnIncompleteState` failed before.
