# KL10: a command failed although it had taken effect

**Found by** an audit of the limits in the documents.

**Symptom.** A command without an ID that was still retrying across `metadata recover` failed with `already_exists` or `not_found`.

**Cause.** The recovery kept its effect, but not the key of its retries.

**Fix.** That of [W50](w50-recovery-forgets-request-ids.md), which covers every key.

**Not a wrong answer.** A committed change that too few servers confirm ends with `unavailable`, which means that the outcome is unknown. No other answer is
right: if the metadata is then lost, the change is gone, and otherwise it stays. A repetition with the same ID tells which.

**Cost.** As for W50.

**Test.** `RequestIdTest.RetryWithoutAnIdSucceedsAcrossARecovery`.
