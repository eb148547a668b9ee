# T7: two integration tests failed once each on an overloaded machine

**Found by** a full run of the tests at a load average of 130 on 32 cores.

| test | cause | fix |
|---|---|---|
| `test_requests_in_flight_survive_gateway_crashes` | It waited until `top` listed both disks, but `top` lists idle disks too. The first kill could precede the load generator's first connection, which is not retried. | It waits until both disks have writes. So the kill also meets requests in flight, as intended. |
| `test_drain_and_growth_keep_three_copies_under_load` | The leader bypassed two starved servers for 0.5 s, just before the test counted the current copies. | The count must hold at once, unless events show the bypass of a server that lacks its copy, since the last wait for health began; it must then hold afterwards. `test_commands_choose_the_copy_count` has the same rule. |

The faults, workloads and limits are unchanged.
