# A server's return through a tunnel stalled another gateway for 3.3 s

**Found by** an independent test of the tunnels.

**Symptom.** A server was cut from all nodes but one gateway. The disks of another gateway stalled for 3.3 s.

**Cause.** The server returned through its tunnel 0.2 s after its down verdict, and rejoined the write sets. For 3 s after any return, the
leader ignored reports that it was unreachable, because they might predate the return.

**Fix.** That time is now twice the length of the outage, and at most 3 s. A gateway's delays between attempts, and TCP's, grow with the outage.

**Cost.** None is known. The stall is now that of any unreachable server, a little over 1 s.

**Test.** `UnreachableServerTest.ReturnThroughATunnelDoesNotDelayTheNextBypass`.
