# late-3: beside an unavailable segment, a gateway stopped asking for a shared disk

**Found by** an independent tester (a model) of the gateway's fixes. 0.6.0 has the cause too, but the 3 s hold of a negotiation over TCP makes it likely.

**Symptom.** Both servers of one segment are down, and both gateways use another segment. The requests of one gateway then waited until a dead server returned. No data was wrong.

**Cause.** `DiskSession::CheckStoragePaths` counts the silence of the dead servers while any gateway asks for a release, and excused them only for an owner.
After 5 s the other gateway took itself for cut from the storage servers, and sent no further request for ownership.

**Fix.** A gateway that is not the owner asks the leader too, after 2.5 s of silence. It ignores a segment whose current replicas are all down, because no gateway can use it.
The servers of that segment do not count toward the two that it must reach. The rule only decides when a gateway asks for the disk, so it cannot cause a wrong answer.

**Cost.** One request to the leader each second for each silent server, while a release is requested.

**Test.** `OverlapTest.BothGatewaysKeepAcquiringASharedDiskBesideAnUnavailableSegment`.
