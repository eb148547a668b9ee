# An unreadable sector of a lost block prevented a drain

**Found by.** An independent test of the operators' tools.

**Symptom.** The drain never ended, and reads of the block waited. `status` advised `disk recover`, which was refused.

**Cause.** A read error may be transient, so the moved replica was rightly kept. But `disk recover` gave up only devices that
were down. A replica was also not asked for later blocks in a pass in which it had failed one read.

**Fix.** A store reports when three passes in a row had an answer from every replica, with or without read errors. Such a
segment is unavailable once all its replicas are current, and `disk recover` drops the surplus one. Nothing is dropped without
that command. A read error no longer ends the questions to its replica.

**Cost.** One optional field in heartbeats.

**Tests.** `LastCopyTest.DrainedCopyWithAnUnreadableSectorIsDroppedOnceItsLossIsAccepted`.
