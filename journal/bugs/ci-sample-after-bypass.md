# Integration tests failed when a running server was late once

**Found by** CI, in `test_double_loss.py` with sanitizers. A developer (a model) then searched the other integration tests, by reading
and by stopping one storage server for 60 to 100 ms: at random times, just after each wait for health, and just before NBD requests.

**Cause.** A server that leaves a gateway's request unanswered for 31 ms is [bypassed](../../docs/failure-detection.md#detecting-failures)
for about half a second. That can start at any moment, also just after `status` has reported health `ok`. Until it ends, `disk show`
lists an `offline` replica and perhaps a spare, and the bypass counts as one failure. An idle disk has only lease renewals in flight, so
the risk is high under load and just after a write, and low otherwise.

**Fix.** The faults, workloads and limits are unchanged. `local_cluster.py` has the logic:

- `query_healthy_cluster` and `list_home_servers` take their sample between two healthy results of one epoch.
- `kill_servers_of_healthy_cluster` sends its signal in a healthy epoch. If the events show that another server was bypassed before
  the first of its servers, it starts them again and repeats the signal, at most five times. A bypass after that excuses nothing.

| test | mistake | change |
|---|---|---|
| `test_double_loss.py` | It counted current replicas just after `wait_until_healthy`. A pause before that sample reproduces the failure. | A sample of a healthy epoch. |
| `test_three_copies.py`, nine tests | It counted or chose current replicas in a sample after `wait_until_healthy`, or with no wait. | A sample of a healthy epoch. |
| The same file: the rack and a server, the last copy of three servers, the disk of the previous release | Its kills and a bypass together could exceed two failures. | `kill_servers_of_healthy_cluster` |
| `test_status_tells_two_copies_from_one` | A bypass adds degraded segments. | The counts must hold at once, unless events show the bypass of a running server; they must then hold afterwards. |
| `test_maintenance_postpones_remirroring` | Beside a bypass, the command is refused, or the server keeps serving. | The command is repeated only after one of those two results, and only if events show a bypass. |
| `test_last_copy.py`, `test_disk_life_cycle`, `test_waiting_write_continues...`, `test_segment_awaits_disk_recover...`, the two tests of a partitioned neighbour | It took a segment's servers from a sample that could hold a spare or a bypassed replica. | `list_home_servers` |
| `test_problems_are_named...` | It expected no problem just after a write, where `server_slow` is possible. | As the status test. |

The injection made the maintenance test, `test_drain_and_growth...` and `test_converted_disk_survives...` fail. The others were found by reading.

The injection also showed a product bug: [a bypass delayed `ENOSPC`](bypass-exceeds-usable-capacity.md).

## Races that remain

| test | race | why it is unchanged |
|---|---|---|
| `test_double_loss.py` | A bypass between its last sample and its kills is a [third failure](tests-1-bypassed-third-home.md). | Waiting for the events would delay its snapshot, which must overlap the failover. |
| `test_lost_rack_leaves_disks_available...`, `test_lossy_link_to_the_leader...` | A bypass causes repair bytes, or changes the segments. | Each claims that this never happens. Their timeouts already need a delay of over 100 ms. |
| `test_full_cluster_restores_three_copies...` | A bypass can start between its wait and its kills. | The disk is idle, and a wait for health would exclude the moves that it allows. |
| `test_up_restarts_an_existing_cluster` | It expects health `ok` just after `cluster up`. | The claim is about promptness, and the disk is idle. |
| `test_runbook.py`, `test_systemd.py` | They choose the servers to lose from one sample. | The disk is idle, and the second has a `probe_timeout` of 3 s. |
| `test_leader_reports_a_failure` | A bypass could be the epoch change for which it waits. | The leader detects the killed server within milliseconds. |
| Tests that count up servers or devices once | A server that is silent for 181 ms is down. | That needs six times the delay, and was not injected. |
