# `disk resize` returned before a reconnecting gateway had the size

**Found by** an independent test of the clients.

**Symptom.** During a partition of 1.6 s, the command succeeded, and a new connection got the old size.

**Cause.** The command waited only for connected gateways.

**Fix.** It also waits for one that has been silent for under 5 s, as does `disk limit`. A dead gateway must not block either for good.

**Cost.** Up to 5 s after a gateway's failure, or after a change of leader beside a dead gateway.

**Test.** `ResizeCompletionTest`.
