# W30: a recovery took an empty spare for a witness

Found by an independent test of metadata recovery.

## How it showed

With `--accept-data-loss`, a stale replica served without `disk recover`, although the state showed that it had been
bypassed.

## Cause

`HasLostWriteSet` counted a spare that had replaced another and received no request.

## Fix

As in a seal, such a member counts only if it has joined, or together with the replica whose bypass added it.

## Cost

None.

## Tests

`RecoveryEvidenceTest.SpareThatReceivedNoRequestIsNoWitness`.
