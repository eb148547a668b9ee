# late-3: beside an unavailable segment, a gateway stops asking for a shared disk (open)

**Found by** an independent tester (a model) of the gateway's fixes. 0.6.0 has the cause too, but the 3 s hold of a negotiation over TCP makes it likely.

**Symptom.** Both servers of one segment are down, and both gateways use another segment. The requests of one gateway then wait until a dead server returns. No data was wrong.

**Cause**, by reading. `DiskSession::CheckStoragePaths` counts the silence of the dead servers while any gateway asks for a release, and excuses them only for an owner.
After 5 s the other gateway takes itself for cut from the storage servers, and sends no further request for ownership.

**Tried.** Nothing yet. A gateway that is not the owner could excuse the servers that the leader reports as down.

**Test.** None.
