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
The gateway's requests to that server pass through the test's proxy, so a pause of the proxy beyond the scaled 106 ms is again a second fault.

| experiment | proxy in Python | `cat` forwards the gateway's connections |
|---|---|---|
| One thread holds the interpreter's lock for 200 ms, once a second. | 1 of 1 runs failed | 0 of 3 |
| The cluster shares one core with 70 busy loops. | 2 of 3 | 2 of 12 |

In `/proc/PID/task/*/schedstat`, the proxy's threads waited 170 to 370 ms for the core, and the server at most 80 ms. One such thread stops all the others if it holds the lock.
The proxy therefore hands the gateway's connections to `cat`. The test's limits, timers and assertions are unchanged.

**What remains.** `cat` needs a core too, and waited up to 160 ms there, which is eleven times the load of the first failure. The server then is late for the gateway, and its bypass is correct.
