# 3.4: stalled NBD clients could exhaust a gateway's memory

**Found by** the model that measured [many bad clients](../input-limits.md): 1.9 GiB.

**Symptom.** Unread replies and incomplete payloads took 2 MiB for each connection, and a long write 32 MiB for each disk.

**Cause.** These reservations kept clients independent, and had no total.

**Fix.** `ClientMemory` counts what only a client can free. Beyond 256 MiB for a thread, which one disk cannot reach, the
reservation of 2 MiB belongs to a disk instead of a connection, and one long payload at a time is received. If that blocks
a connection, those that have stalled for 5 s are closed.

A write is buffered whole, so with bounded memory and enough stalled payloads, either another write waits or a stalled
connection closes. Closing alone would not bound the peak, which is reached before a stall shows. Admitting long writes by their
announced length would let a few headers block all others. A first version counted only the unsent bytes of a reply, and grew by 564 MiB,
because a partly sent reply keeps its whole buffer.

**Cost.** Only beyond that total: requests of over 128 KiB wait for stalled connections of their own disk to be closed, and a paused
client may have to reconnect.

**Open.** A test showed that closing breaks the promise that memory limits fail no request. Three alternatives were considered, and none built:

| alternative | why not |
|---|---|
| Never close. | Nine clients that stall for good would block the long writes of every disk of the thread. |
| Submit the part of a payload that has arrived. | A snapshot would hold a part of a write, or wait for the client. |
| Move stalled payloads to a file. | It moves the same limit to the gateway's file system, and leaves guest data there. |

The expected failure is `NbdLimitsTest.KnownBugClientLimitFailsAStalledWrite`.

**Tests.** `test_stalled_clients_of_many_disks_share_one_memory_limit` and `NbdLimitsTest.ClientLimit...`.
