# Polling for serial requests

## Problem

At depth 1 a read took 1.5 times its roofline and a write 1.7 times. A trace of scheduler events showed
35 to 50 µs from each wake-up until the thread ran, and 15 to 25 µs in the waker for the interrupt. A read
has five wake-ups in series, and a write eight or more.

## Options

| option | outcome |
|---|---|
| Always poll before sleeping | [Worse](roofline.md): the scheduler put the woken thread behind the polling one. |
| Poll when recent sleeps were short, as KVM does | Rejected on paper. A server at 2,500 IOPS has an event every 100 µs, so it would spin all the time. |
| Poll on servers for the next request | Rejected on paper. Six servers would spin for one guest. |
| Flush on the event loop's thread, without a worker | Rejected: a hung device would stop the server's other devices. |
| **Poll only for a disk with serial requests, and yield between polls** | Chosen. |

Latency limits a guest's rate only when its next request waits for the last one, so only that case pays.
The gateway recognizes it, polls, and flags its requests. A server polls while the device works on a flagged
request, for at most 600 µs. Random arrivals do not qualify, nor does a cluster that takes over 1.2 ms, where
the gain would be small.

## Result

The change alone, fio at depth 1, three alternating runs on a shared machine:

| | without | with |
|---|---|---|
| read p50 (µs) | 553, 537, 498 | 379, 326, 350 |
| write p50 (µs) | 1,319, 1,106, 1,188 | 913, 799, 831 |
| CPU per read, servers + gateway (µs) | 203-236 + 110-131 | 201-251 + 349-387 |
| CPU per write | 748-872 + 204-257 | 1,289-1,311 + 837-869 |

On an idle machine, together with the cheaper TLS records, reads went from 264, 305 and 301 µs to 210, 251
and 232, and writes from 594, 627 and 700 to 465, 561 and 537.

The cost is one core of the compute host while such a guest runs, and about twice the CPU per request in
all. It is counted in every CPU figure; the runs at depth 32 do not poll. `polling = false` turns it off.
