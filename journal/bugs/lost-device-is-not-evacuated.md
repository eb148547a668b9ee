# A slot of a lost device was never evacuated

**Found by** an independent test of the core.

**Symptom.** The smallest of three full servers loses one of its two devices. Two segments keep one copy for good, although four devices are 25% full.

**Cause.** The slot fitted no sibling, and both other servers were its neighbours. The planner resolved that only after the loss of a whole server.

**Fix.** `EvacuateByExchange` also takes positions with a slot on one failed device. If that fails among three servers, the ring is recolored to the other two.

**Cost.** Both move intact slots too.

**Test.** `EvacuatesADeviceIfItsWholeServerWouldFit` failed before in 81 of its 1,000 layouts, also with four and five servers.
