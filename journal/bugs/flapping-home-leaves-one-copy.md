# Writes got one copy beside a home in its flapping delay

**Found by** an independent review of the core, by reading, and shown by a second one.

**Symptom.** On three servers, a segment has two current replicas and a delayed home. One current replica fails, and writes are acknowledged
with one copy for a Paxos round (P7).

**Cause.** `AddHomes` honoured the delay because it expected a covering spare, and no store could be one.

**Fix.** If no spare is found, the same config adds the delayed home.

**Cost.** None; the next config added it anyway.

**Test.** `SealRulesTest.FlappingHomeRejoinsIfNoOtherStoreCanTakeTheSecondCopies`.
