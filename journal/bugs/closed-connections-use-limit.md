# Closed NBD connections counted toward a disk's limit of 16

**Found by** an independent test of the clients.

**Symptom.** A client with 16 connections ended while its writes waited. Its successor got `NBD_REP_ERR_POLICY`.

**Cause.** A closed connection counted until its requests had finished, because it keeps their memory.

**Fix.** Such connections have a limit of their own, 128 for each disk. Without one, a client that reconnects to a stalled disk
could take all of the gateway's connections. Their memory is already bounded by the limits on submitted requests.

**Cost.** None.

**Test.** `NbdLimitsTest.ClosedConnectionsWithPendingWritesHaveTheirOwnLimit`.
