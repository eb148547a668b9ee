# 6.2: no gateway opened a relay to a bypassed server (not reproduced)

**Found by** the partition faults of the black-box checker, on work that was never released.

**Symptom.** A server that only other storage servers reached was bypassed, and its neighbour failed. Requests waited for 128 s and 6 s.

**Result.** It did not recur, and nothing was changed. `TunnelCarrier::ContactNeededServers` searches for a path to every replica of a
stuck segment, and the relayed connection then carries that server's tunnel.

**Test.** `RelayedServerTest.ServerThatOnlyServersReachReplacesTheSurvivor` kills or pauses the survivor 0 to 90 s after the bypass.
It passed when it was written.
