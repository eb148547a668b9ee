# The event loop and the NBD server

All figures are from a 32-core AMD EPYC virtual machine with Linux 7.3. Except for the first table,
it was saturated by other work (load average 27 to 38), so ranges are wide.

## How to receive

The problem: a pending io_uring request holds a reference to its file, and the kernel tears down a
killed process's ring asynchronously. Peers use a reset or a refused connection to start failover.

A throwaway TCP echo server (4 KiB messages, a blocking client, 10 kills for each cell) compared
three ways to receive. Client and server shared one core.

| option | round trip, depth 1 | server CPU, depth 1 | server CPU, 32 connections | SIGKILL to end of file, p50 / max |
|---|---|---|---|---|
| multishot receive, provided buffers | 21.0 µs | 12.6 µs | 8.2 µs | 7.2 / 12.2 ms |
| single-shot receive, provided buffers | 21.0 µs | 12.1 µs | 8.2 µs | 8.1 / 9.0 ms |
| epoll polled by the ring, then `recv` | 21.1 µs | 12.3 µs | 9.2 µs | 0.4 / 0.6 ms |

On two cores every option had a round trip of 242 to 249 µs: waking an idle virtual CPU costs ten
times more than everything else. Thread hops matter here, and the choice of system call does not.

The guess that multishot would be cheaper was wrong. Single-shot won because it gives three
properties for free: pausing needs no cancellation, a stream gets one receive per iteration, and the
rest of a long message is received in place. epoll resets 8 ms sooner, but adds two system calls to
every event; the 8 ms is paid once per failure. **Listeners** do use epoll, since accepts are rare:
the port is refused, and can be bound again, as soon as the process has exited. With the finished
code under load, p50 from SIGKILL to refusal was 7 to 11 ms, and to end of file 15 to 22 ms, at
worst 45 ms.

The prototype hung at first because a multishot poll on an epoll descriptor can end after one event.
The product uses no multishot request.

A device lock is released late for the same reason, and there it is right: the old process's writes
may still be in flight. Opening waits up to 1 s for it. A test also found that closing a device did
not release its lock in the same process until the ring was next entered; it is now unlocked
explicitly.

| finished code, one thread, both ends of loopback TCP | result | allocations in steady state |
|---|---|---|
| 4 KiB messages, 8 connections at depth 32 | 416,000 to 519,000 per second | 0 |
| 4 KiB messages, depth 1 | 49,000 to 71,000 per second | 0 |
| 1 MiB messages, depth 4 | 860 to 1,130 per second | 0 |
| 4 KiB reads of a tmpfs device, depth 64 | 306,000 to 488,000 per second | 0 |
| an idle stream | 985 bytes | |

The tests pass on Debian 12's Linux 6.1 under QEMU, as a non-root user with 8 MiB of locked memory.

## Timers

Starting and cancelling a 100 ms timer beside 1,000 later ones, in alternating runs:

| option | cost |
|---|---|
| indexed binary heap | 109 to 115 ns |
| unordered list, moved to the heap when its earliest deadline passes | 67 to 72 ns |

Both include a clock reading. The clock is not cached, because a timeout computed from a time before
a stall would expire at once. Expiry is compared with a time taken *before* the poll, so I/O that was
ready at a deadline is delivered first wherever the thread was stopped. That costs one more
non-blocking `io_uring_enter` for each wakeup by a timer.

## NBD memory

A request may have 32 MiB, yet eight busy disks must fit in 100 MiB and a stalled client must not
block other disks.

| option | outcome |
|---|---|
| whole buffers from one budget | rejected on paper: one client that reads no replies holds the budget |
| split every long request | rejected on paper: a snapshot could hold half of one write |
| split reads; buffer long writes whole from their own budget, with a stall timeout | chosen |

With a stall timeout of 250 ms, eight disks at 32 MiB per request peaked at 76, 82 and 102 MiB: on the
loaded machine healthy writes outlasted the timeout, which admitted more of them. With 1 s the peak
was 66 MiB in three runs, at a time when throughput was also higher.

At 4 KiB, 61% of the server's time is in the kernel's socket code and 19% in `memmove`. Another 13%
was in the copy of write payloads, which GCC 12 compiles to a byte loop for `std::ranges::copy` from a
const span. `std::copy` took 1 MiB requests from 603-772 µs to 574-616 µs of CPU; at 4 KiB the change
was within the noise (5.3-6.5 µs before, 5.2-7.0 µs after). docs/nbd.md has the current figures.

## Requests of a closed connection

A client that reconnects replays its unanswered requests and goes on. If the old connection was
paused at a limit, its socket still holds requests, and the end of file is behind them. The server
therefore asks the kernel (`POLLRDHUP`) about a disk's other connections whenever a new one selects
that disk. Without that check, the test of this scenario reads the old data.

## The NBD server of 0.3.0

`nbd_memory_server` runs the NBD server on one thread over **in-memory** disks, without a cluster.
The figures are from three runs of 0.3.0 on an otherwise idle 32-core AMD EPYC virtual machine.

```
build/nbd_memory_server /tmp/nbd.sock --size 128M &
fio --ioengine=nbd --time_based --runtime=1 --refill_buffers --rw=randrw --rwmixread=60 --bs=4k \
    --iodepth=32 --name=disk-0 --uri='nbd+unix:///disk-0?socket=/tmp/nbd.sock'   # one job per disk
```

| workload | result | server CPU per request | peak memory without the disks |
|---|---|---|---|
| 4 KiB read, depth 1, fio on the server's core | mean 21 to 22 µs | 11 µs | 6 MiB |
| 4 KiB read, depth 1, unpinned | mean 92 to 97 µs | 36 to 40 µs | 6 MiB |
| 4 KiB write, depth 1, unpinned | mean 82 to 90 µs | 36 to 37 µs | 6 MiB |
| 4 KiB 60/40, 8 disks at depth 32 | 255,000 to 269,000 IOPS | 3.7 to 3.9 µs | 12 MiB |
| 1 MiB 50/50, 8 disks at depth 32 | 2,370 to 2,980 MiB/s | 0.34 to 0.42 ms | 35 to 37 MiB |
| 32 MiB 50/50, 8 disks at depth 2 | 41 to 44 IOPS | 21 to 23 ms | 61 to 62 MiB |
