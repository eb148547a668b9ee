# A trim whose tombstones did not fit was reissued without end

**Found by** an independent review, from reading.

**Symptom.** A device at 100% refuses a trim that frees nothing, because a snapshot shares its blocks. If every current replica
did so, the trim and all later writes of its segment waited, while the disk got a new generation every second. It was reproduced
with injected refusals, not on a full device.

**Cause.** The gateway withdraws a refused write and checks the space again. A trim claims none, so it always passed. So did
an overwrite that an overfull store refuses.

**First fix.** A request that was withdrawn three times failed: with `ENOSPC` if its single block was unchanged, and otherwise with
`EIO`. That left a zeroing partly applied, where deleting a snapshot would have let it succeed.

**Fix.** An unchanged single block still gets `ENOSPC`. Any other request waits outside the segment's queue, and is repeated after 4, 8, 16 and then
every 32 s. No report tells the gateway when a tombstone would fit, so it has to try.

**Cost.** Overlapping requests and new snapshots wait with it, and each attempt stalls the disk's other requests for about 1 s.

**Test.** `RepeatedRefusalTest`.
