# Gateway threads

## Problem

In every baseline run the gateway's one thread was at 0.99 core, and sequential writes reached
520 MiB/s even with devices in memory. About 80% of its profile was in the kernel (socket copies and
wake-ups), so fewer allocations in the client could not help much.

## Options

| option | result |
|---|---|
| a socket for each thread | Not built: a disk's URI would change with the number of threads. |
| pass each request to the disk's thread | Not built: two more wake-ups per request. |
| **move the connection when its client names the disk** | Nothing is shared on the I/O path. A TLS session is not moved, so NBD over TLS has one thread. |

fio through NBD, 8 disks of 96 MiB, TLS between nodes, real files, 32-CPU AMD EPYC, three runs:

| threads | 60/40 IOPS | CPU per operation, storage + gateway (µs) | write MiB/s | read MiB/s | peak memory (MiB) |
|---|---|---|---|---|---|
| 1 | 76,000-89,000 | 31-34 + 11-13 | 435-466 | 815-897 | 67-74 |
| 2 | 101,000-108,000 | 34-36 + 18-20 | 785-891 | 1,397-1,763 | 85-89 |
| 4 | 110,000-125,000 | 36-41 + 28-31 | 999-1,131 | 2,037-2,440 | 109-114 |
| 8 | 99,000-118,000 | 43-49 + 41-46 | 901-1,149 | 1,929-2,151 | 143-146 |

The first default was one thread for every 8 cores, up to 4. The cost is CPU at the peak: each thread
has its own connections, so fewer requests share a send. While the disk is the limit, the threads stay
busy on ever smaller batches.

## After TLS became cheap

The same method with disks of 128 MiB, on an idle machine, three runs:

| threads | 60/40 IOPS | CPU per operation (µs) | write p99 (ms) | write MiB/s | read MiB/s |
|---|---|---|---|---|---|
| 1 | 81,000-103,000 | 38-44 | 4.9-6.3 | 434-506 | 809-1,044 |
| 1, large sends on io_uring workers | 80,000-89,000 | 41-47 | 5.8-7.9 | 584-618 | 1,068-1,156 |
| **2 (the default)** | 101,000-115,000 | 47-54 | 5.4-6.7 | 855-992 | 1,691-1,867 |
| 2, large sends on workers | 115,000-123,000 | 46-49 | 5.7-6.1 | 900-1,054 | 1,668-1,765 |
| 4 | 117,000-119,000 | 63-65 | 6.3-6.9 | 972-1,012 | 1,775-1,925 |

Two threads give nearly the rates of four for three quarters of the CPU, and halve the connections that
a compute host opens.

The guess was that one thread would do, if `IOSQE_ASYNC` moved sends of 128 KiB or more to the kernel's
workers: three quarters of a sequential write's profile is socket code. On a loaded machine it doubled
the bandwidth, but on the idle one it gained a quarter, and almost nothing with two threads. Moving large
receives too gained no more. It was dropped, because a leader that sends maps to 1,000 servers would start a
worker for each. [A bounded pool](worker-pool.md) for gateways came later.
