# Problems and log limits

## Problem

`status` built its problems as free text, the alert rules had their own thresholds, and events were written
where someone had thought of them. A dead gateway with attached disks, a device with 103 checksum errors and a
disk with 40 lost blocks all showed `Health ok` and no problem. So did a disk frozen by a full log.

## The value of `health`

| option | result |
|---|---|
| Make every problem `degraded` | `health` is fixed as a statement about replicas, and scripts wait for `ok` between restarts. One compute host that is switched off, or one repaired bit, would block a rolling upgrade. |
| Add a fifth value | It breaks every script that handles the four. |
| Add `severity` beside it (chosen) | The text status leads with the severity, so it never starts with `ok` beside a problem. Only blocks without an intact copy change `health`, because their replicas are not complete. |

## Listing the states

Listing causes cannot be complete: each frozen disk in 0.3.0 had a cause that nobody had listed. The table
therefore has two layers. The leader names causes. The gateway names symptoms, whatever the cause: a request
older than 5 s, or a failed one. It scans its request pool once per heartbeat, and a request pays one store of a
time that the gateway had already read.

- A stall measured from a request's creation would report every rate-limited disk. It is measured from admission.
- An error reported for a fixed time would vanish while QEMU is still paused on it. It lasts until the disk's
  next request.
- A checksum counter in memory is cleared by the restart that an operator tries first. The count is in the
  store's properties, and a whole clean scrub pass clears it. There is no acknowledgement command.
- Nodes repeat their problems in every heartbeat, so a new leader needs no replicated state. Kinds travel as
  names, so a leader ignores those of a later release, and adding one changes no message.

An idle device that hangs is not reported until it gets an operation, at the latest from the scrub. The first
test of `device_down` assumed otherwise.

Alert rules could be generated, one for each kind. Three rules, one for each severity, need no generator and
cannot fall behind the table. The remedy is a label, so it must not contain a figure that changes.

Problem events are Paxos commands, and so shift the simulator's random numbers. That exposed a test of the copy
limiter that reached its subject only if the random spares differed from the new homes.

## Log limits

In 0.3.0, 2,000 malformed NBD connections wrote 2,018 lines. They now write 30 and a summary.

| option | result |
|---|---|
| A flag or timer at each statement | Five statements had one, and the next statement forgets it. |
| spdlog's `dup_filter_sink` | It drops only consecutive identical lines. A block number or a second client defeats it. |
| A wrapper keyed by the format string | Exact, but a direct call of spdlog escapes it. |
| One budget for the log | A flood hides the one line that matters. |
| A sink keyed by a line's first three plain words (chosen) | Two statements can share a budget. It precedes the queue to the log thread, which drops old lines when it is full. |

Events use the same limiter with the whole text as the key, so that a flapping server does not silence the
others. Its counts are not replicated, so a new leader starts them again, and repeats the events of the present
problems.
