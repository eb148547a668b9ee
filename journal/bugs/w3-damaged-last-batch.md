# W3: damage to the last batch reverted acknowledged writes

**Found by** an independent test of the block store. It includes item 1.1, which 0.4.0 documented as a limit.

**Symptom.** All nodes are killed, one bit of the last write flips on one server, and its peer starts 5 s later. The read
returns the old data, and the delta sync overwrites the peer's intact copy with it.

**Cause.** A batch wrote its data and its commit block in parallel, and was acknowledged after one flush. So an invalid block
in the last batch meant either a torn write, which must be dropped, or damage, which must not. `FindLastCommit` always dropped it.

## Options

With one round of writes, no rule is right. Let damage return a block of an acknowledged batch to its former content. The device then
equals, bit for bit, one that lost power during that batch. If the peer and the owner are down, P2 requires a wait in the first case,
and P4 requires the old data in the second.

| option | result |
|---|---|
| Report the drop, and let reads wait for the peer | An ordinary power loss with one dead server would freeze those blocks. |
| A parity block for the batch's data | It restores one block. Two damaged blocks still revert the batch silently. |
| Flush the data before the commit block | Two rounds. Damage to the commit block itself stays ambiguous. |
| **Acknowledge once the next commit block is durable** | Two rounds, and no ambiguous case. |

## Fix

`LogWriter` runs a batch's waiters only after the next commit block, which is that of the next batch or else an empty one. Recovery
looks at the newest valid commit block M, and at the slot after it:

| that slot | conclusion | action |
|---|---|---|
| holds its old, valid commit | M was not acknowledged | Verify M, and drop it with a log line if anything is invalid or unreadable. |
| is invalid or unreadable | It was torn or damaged, so M may be acknowledged. No later batch is. | Keep M. Its damaged blocks fail their reads, and the peer restores them. |
| and the one after it are both invalid | A later batch may be acknowledged. | Refuse to open, as before. |

Recovery overwrites a dropped commit block in its own slot first. Otherwise a second power loss could tear the next slot, which would
confirm the torn batch. No seal rule changes, because a replica never drops what it has reported.

What remains: a drive that silently loses flushed writes is a rollback, which needs a witness. The last batch that 0.3.0 or 0.4.0 wrote
may be acknowledged; its magic number shows that, and the first start after the upgrade treats it as those releases did.

## Cost

A write waits for two rounds of its device instead of one. A lone write takes three blocks and two flushes instead of two and one. A busy
device writes nothing more. The format version and the protocol are unchanged, and both releases still open the device.

## Tests

`last_batch_test.cc` and `last_write_damage_test.cc`; both failed before. The reproduction script with two copies passes. The case with a sole survivor
no longer applies as written: it waits for health `ok`, but the write's only copy is damaged, so `status` now reports `blocks_lost`.
`SoleSurvivorFailsTheReadInsteadOfReturningOlderData` has the same steps, and requires `EIO`.

## Three scenarios that the new timing exposed

Each also failed with other seeds before the change.

| scenario | failing seeds before | cause | change | after |
|---|---|---|---|---|
| `PausedRackTest` | 2 of 16 | After a report of many servers, a gateway's first report of one more waited up to 1 s. | The pause before a new suspicion is linear in the number of servers, not quadratic. | 0 of 32 |
| `SerialDeviceTest` | 4 of 16; 8 with two rounds | A heavy disk with a window of 1 paid a whole commit for each write. | Up to three small writes share one. | 2 of 16, where the bypass itself is late |
| `DeviceShareTest` | 7 of 16 | The seed chose the failed device's ring positions. For some, no evacuation ends within 7% of the mean. | The test fails the device of slot 0, as its seed used to. That of slot 3 is an expected failure, and every device is limited to one further slot. | 0 of 16 |
