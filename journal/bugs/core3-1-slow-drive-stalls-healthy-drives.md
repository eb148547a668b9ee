# core3-1: beside large reads, a slow drive stalled the other drives of its server

**Found by** an independent tester (a model) of the core. It was a regression of the fix for [H56](h56-overload-bypasses-healthy-server.md), and was never released.

**Symptom.** One of a server's two drives takes 50 to 90 ms a request, under 32 reads of 1 MiB. Writes to the healthy drive, and reads that another replica could serve, waited 5 to 10 s.

**Cause.** The slow drive's reads filled the 8 MiB limit of the gateway's connection, so the server read no further request for any drive. It therefore declined no read either.
0.6.0 escaped by accident: the gateway took the silence for a broken path, and opened another connection. The keepalives ended that.

**Fix.** A read needs no buffer until it begins, so reads no longer stop the connection. Beyond 8 MiB of reads, the server declines a read that a less busy replica can serve, and
keeps the others in one queue for each store (`ReadQueue`). Each store may always have 1 MiB in progress. The queued reads of an offline store are refused.

A write can now pass a queued read. That changes no answer: the owner holds back a write until the reads that it overlaps have ended, and a read is admitted when it begins.

**Rejected.** Ending the keepalives for a slow drive. A server cannot tell a slow drive from an overloaded one, so H56 would return.

**Cost.** A connection can hold 8 MiB of reads and 1 MiB for each store, beside 8 MiB of writes. Over 8 MiB of writes to a slow drive still delay the connection's other requests.
A new connection would not help, because the gateway must send those writes again. Reads that are already at the slow drive are hedged only within the usual budget.
In three runs of the original case, the longest write took 0.06 to 0.31 s, and the longest read 0.5 to 2.2 s.

**Test.** `SlowDriveNeighborTest.LargeReadsDelayNoRequestOfTheHealthyDrive`. Without the fix, its write takes 3.2 s.
