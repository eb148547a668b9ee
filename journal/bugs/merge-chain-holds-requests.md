# Requests wait for a merge from several spares (open)

**Found by** an independent test of the core, once on real processes: 13 s for 100 MiB at 8 MiB/s.

**Symptom.** A spare is replaced during an outage, and the survivor fails. The segment's requests wait until the returned server has merged the first spare (M4).

**Cause.** Only a merge from the one covering spare can be deferred. A chain is merged under a seal. In 0.4.0, such a segment waited for its survivor.

**Why it is open.** Deferring it needs reads that fetch from several sources in order. That was not attempted.

**Test.** `KnownBugRequestsWaitForTheMergeOfTwoSpares`.
