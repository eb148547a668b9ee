# Handing a gateway over to a new process

A gateway's restart closed every connection. libvirt 9.0 then paused each `libvirt-disk` VM with an I/O error, and other VMs
stalled for a second. The goal was no disconnection, and a stall under 100 ms with 100 disks.

## Options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| ownership | Register a new instance, as a restart does. | 100 disks need 3,200 sealed changes inside the stall, and none works without the metadata servers. |
| | Continue the instance and its generations. | Chosen. Servers already handle a gateway that reconnects and repeats sequence numbers. |
| requests in flight | Drain them first. | A request for an unavailable segment would block the upgrade. |
| | Let the connection submit them again. | Wrong twice. A replica acknowledges a known sequence number without comparing data. And a stalled write may have been overwritten on its available segments. |
| | Copy issued writes exactly, and restart the rest in order. | Chosen. Without a drain, every handover under load uses this path, so it is not a rare one. |
| saving | Stop the streams, and start them again after a failure. | It needs an undo for each object. |
| | Block the threads, and only read their state. | Chosen. A cancelled io_uring request keeps its completion, which the event loop handles if it continues. |

The new process connects to the storage servers and grows its descriptor table before the pause.

## Stall

All runs used a `-O1` build, 100 disks and tmpfs, on a machine whose load average was 42 to 94 on 32 cores.
The pause itself was 14 to 17 ms at a load average of 48, and 23 to 45 ms at 70. In the first of these runs, at 10,000 requests a
second, the longest request of six handovers took 42 ms.

The first version passed no leases, so each segment's first request sent its view and waited for two more round trips. The guess
that this caused the longer stalls was wrong: passing them shows no gain above the noise.

| requests a second | without leases (ms) | with leases (ms) |
|---|---|---|
| 5,000 | 29 to 58 at load 42; 75 to 227 at load 73 | 30 to 101 at load 53; 27 to 44 at load 76; 80 to 153 at load 92 |
| 20,000 | 55 to 631 | 36 to 417 |

`/proc/PID/schedstat` showed why: after a handover, each thread ran for about 190 ms and waited for a processor for about 350 ms.
The goal has yet to be confirmed on an idle machine.

## What the tests found

| found by | defect |
|---|---|
| simulator | Extent queries were submitted again after the other requests, so one saw a later write. They now keep their order. |
| simulator | A syncing replica of an idle disk waited forever, because the successor did not know that it had yet to be contacted. |
| simulator | The successor forgot its relay to a server that the leader then declared down, and acknowledged a write with one copy. It now searches for those paths at once. |
| scenarios with handovers | Rate limits started with a full burst, and no request could overtake a stalled one until the next lease renewal. |
| review | Without the leader's last report of reachable servers, the last server's writes would wait while no leader answers. |
| systemd 252 | After a reload, `systemctl stop` ended with the result `signal`. The new process was still a child of the reload command when it became the main process. It now forks twice. |

## An overtaken read

A clone's read that a write had overtaken [started again](bugs/kl11-overtaken-read-starts-again.md) after a handover, and returned that write's data.
