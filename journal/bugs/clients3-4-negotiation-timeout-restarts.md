# clients3-4: the negotiation timeout restarted at each change of thread

**Found by** an independent tester (a model) of the clients.

**Symptom.** A TCP client that sent `NBD_OPT_INFO` in turn for the disks of two gateway threads was not closed after 30 s.

**Cause.** The thread that received the connection started a new timer. So did a successor process.

**Fix.** The negotiation's start time moves with the connection.

**Cost.** None.

**Test.** `NbdLifecycleTest.NegotiationTimeoutContinuesOnAnotherThread`.
