# H18: many stalled disks cut their gateway from the leader

**Found by** two independent tests, of NBD and of the leader.

**Symptom.** With about 200 stalled disks, the leader closed every session of their gateway, and reported it down.

**Cause.** The heartbeat had one problem report for each disk, and exceeded the 64 KiB of a client's request.

**Fix.** It has at most 1,024 reports, of which the first 64 keep their details. A gateway's other requests are already
bounded: 288 stuck segments, and 40 suspects.

**Cost.** `status` omits the further details and reports of one gateway thread.

**Test.** `IsolatedGatewayTest.GatewayWithHundredsOfStalledDisksKeepsItsSession`.
