# A power loss left a finished parity group with stale parity

**Found by** an independent test of the core.

**Symptom.** A power loss drops only the parity write of the batch that finishes a group. Later, one flipped bit in that group keeps the device from opening.

**Cause.** `Open` kept that batch, and rewrote only the parity of the log's unfinished end.

**Fix.** It rewrites the parity from the start of the last batch, before it confirms that batch.

A second test interrupted the first `Open` after a downgrade, which made an outdated parity table look valid. `Open` now removes that table
from the superblocks before it commits (`ParityIsRebuiltAfterAnEarlierReleaseHasCommitted`).

**Left.** The scrub does not read parity blocks, so a damaged one leaves its group unprotected until the next checkpoint.
A torn parity block also protects nothing until that `Open`; an independent test of the fix met this in 4 of 98 power losses with aimed damage
(`DamagedLogBlockWithTornParityFailsOpen`). Avoiding it would take a second parity block for the unfinished groups.

**Cost.** `Open` reads the last batch's log once more.

**Test.** `OpenRewritesTheParityOfTheLastBatch` failed before.
