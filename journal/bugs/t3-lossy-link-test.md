# T3: the lossy-link test had a second fault on a busy machine

**Found by** a run of the tests on a loaded machine.

**Symptom.** `test_lossy_link_to_the_leader_demotes_no_server` saw the server bypassed as slow, in 2 of 6 copies that shared two cores.

**Cause.** A server is bypassed when a gateway reports it silent and the leader's ping is late too. The test scales `probe_timeout`
for busy machines, but had left `suspicion_timeout` at 16 ms. The scheduler then made the server silent for the gateway, and the
link made the ping late. That is the documented rule, and no longer the case that the test is about.

**Options.** Waiting for the peers' probes before a bypass would add their handshakes to every failover, and one lucky probe would
hide packet loss at the server. It would also miss the case at hand, in which the server does lack CPU time.

**Fix.** The test scales both timers by the same factor. Its fault, workload and assertions are unchanged.
`LossyLinkToTheLeaderBypassesNoServer` keeps the default timers under test, in the simulator, which has no scheduling noise.

**Recurrence.** It failed once more under ASan, at a load average of 200 on 32 cores, with the same event: the server "answers much later than other servers".
The gateway's requests to that server pass through the test's proxy, so a pause of either process beyond the scaled 106 ms is again a second fault. The logs do not
show which one paused. The test is unchanged; it needs a machine that runs only `make test`.
