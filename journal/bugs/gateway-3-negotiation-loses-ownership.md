# gateway-3: opening a `--shared` disk froze the VM on the other gateway

**Found by** an independent tester (a model) of the gateway.

**Symptom.** A client that is not direct opened a `--shared` disk, as the destination of a live migration over TCP does. The open and the running VM's writes took up to 15 s, while the disk changed its owner hundreds of times.

**Cause.** Since [W63](w63-proxy-delivers-abandoned-write.md), that negotiation waits for ownership. It is no request, so its gateway was idle, and released the disk before the segments were handed over.
The VM then reconnected, and two negotiations took the disk from each other.

**Fix.** The owner postpones a release while a negotiation waits for the segments, and admits requests for 250 ms after its end. So that the other gateway cannot starve, the wait for the first segment counts only in the first 5 s of a generation,
and only the generation's first negotiation postpones a release that is already requested.

**Cost.** Such an open delays the other gateway's requests by about 0.3 s.

**Test.** `test_negotiation_beside_a_writer_needs_few_changes_of_owner`.
