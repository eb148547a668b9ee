# core4-1: writes during a drain to two servers exceeded the usable capacity

**Found by** an independent tester (a model) of the core. 0.6.0 has it too.

**Symptom.** One of three servers is drained while a guest writes new data faster than the drain copies. 108% of the usable capacity is acknowledged, both remaining devices end at 97%, and the drain can stop.

**Cause.** With two servers, each device's share was 90% of it. That omitted the data that had yet to arrive from the draining server.

**Fix.** While a running store that leaves still holds replicas, the shares divide the usable capacity, less that data, as they do in a larger cluster. A share that is too low refuses nothing:
the write asks the leader, which checks the usable capacity and transfers the difference.

**Cost.** During such a drain, more writes ask the leader for space. Without metadata servers they fail at the last shares.

**What remains.** The leader applies a lower usable capacity only after 3 s, so that a new server's devices can register. The writes of those seconds can exceed it; the tester saw that once, on 512 MiB devices.

**Test.** `ThreeServerSpaceTest.WritesDuringADrainKeepToTheUsableCapacity`, in which the drain did not end without the fix. The tester's script now gets `ENOSPC` at 424 of 426 MiB.
