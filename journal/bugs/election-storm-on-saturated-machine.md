# Elections repeat while the metadata servers lack CPU time (open)

**Symptom.** 240 servers and 400 gateways shared 32 cores with the metadata servers. After a rack of 40 paused, the load average exceeded 300,
and 185 elections followed in 8.7 minutes. No read was wrong. `leader_load` had 15 elections after the loss of a rack at load averages over 100,
and none at top priority or on an idle machine.

**Diagnosis,** from the logs only. Most early terms lasted 1 to 3 s. Some leaders stepped down for lack of a quorum. Others were replaced,
and noticed up to 1.2 s later, so their loops did not run for several election timeouts. Each change makes every node register again, which probably sustains the load.

**Proposed fix.** Let the election timeout grow after each short term. Today it grows only after a failed candidacy, and with the size of the state.
Until then, metadata servers need [cores of their own](../../docs/scale.md#settings-for-a-large-cluster).
