# Lost blocks slowed the re-mirroring of an idle device

**Found by** `test_erased_peer_and_recovery_lose_only_the_blocks_of_the_leaf`, which timed out once with sanitizers on an overloaded machine. It passed in 40 further runs.

**Symptom.** The only copy of a segment had lost an index leaf. On idle devices, its re-mirroring advanced by six records in each round trip, so the segment kept one copy for over three minutes.

**Cause.** Each copied batch of lost records is new damage, which starts a pass of restoration on both stores. That work is more urgent than the copy, so the copy never got the device's window. It used its floor,
which is sized for a device with waiting requests. The test normally transfers about 230 lost records, and hides that. In the failed run every hole of the leaf was a lost record too, which made 118,272.
Why that run differed is not known: pauses of either server during the setup did not reproduce it.

**Fix.** On a device without requests, work that restores a second copy still yields by having one transfer at a time, but that transfer has the size of the idle window's.

**Cost.** On such a device, a delta shares it with one transfer of up to 1 MiB. Under load the copy still has only its floor beside those passes.

**Test.** `PagedIndexDamageTest.LostLeavesDoNotSlowTheRemirroringOfAnIdleDevice`, whose copy takes 2 s, and 27 s without the fix.
