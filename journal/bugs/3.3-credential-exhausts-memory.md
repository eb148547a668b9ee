# 3.3: one credential could exhaust a server's memory

**Found** during development, as a limit of the design.

**Symptom.** Each of a node's 1,024 connections could hold 16 MiB of unread responses, besides requests, an incomplete frame and
tunnels. Reads stayed queued at a device after their connection had closed, so reconnecting had no bound at all. Neither
had the responses to a server that sent requests on a connection which it had accepted, and read nothing.

**Cause.** Every limit was for one accepted connection.

**Fix.** `CredentialMemory` adds up a credential's connections after every 2 MiB of their traffic. Beyond 128 MiB it closes the
largest but one. Pausing them was rejected: a tunnel or relay needs one connection to be read for another to drain, and an
incomplete frame is freed only by reading more. Sparing the largest lets a complete map update of any size through. A device takes
64 MiB of reads; the others wait in its queue, which a close empties. Connecting sides limit their responses too.

**Cost.** A gateway with over 16 threads that all saturate one slow server thread can lose a connection, and repeats its requests.

**Tests.** `ChannelLimitsTest.BoundsThe...OfOneCredential`, `ClosesAServerThatReadsNoResponses` and
`FairSchedulerTest.BoundsTheReadsAtTheDevice`.
