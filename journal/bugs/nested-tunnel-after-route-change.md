# A tunnel inside a tunnel was refused after the carrier had changed its path

**Found by** the simulator, in seed 43004993 of commits 83ef8f5 and 54fbec4.

**Symptom.** Of three servers, one was dead. A second and the gateway were cut from the metadata servers. That server restarted
and never registered, so requests waited.

**Cause.** The third server reached the leader through a relay when it began to carry the gateway's tunnel, and later returned to the
direct path. The gateway's tunnel still ended at the relay, so it offered that path to the restarted server. The carrier connected
only to the first metadata server of its present path, and refused each attempt. The limit on tunnels, a first guess, played no part.

**Fix.** `LeaderFinder` remembers its latest route for each first metadata server, and carries tunnels on any of them. Closing the old
tunnels at each change of path was rejected, because it interrupts working sessions.

**Cost.** A peer can open tunnels to more than one of the cluster's metadata servers.

**Test.** `TunnelTest.TunnelsChainAfterTheFirstCarrierHasLeftItsRelay`.
