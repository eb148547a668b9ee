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

The default is one thread for every 8 cores, up to 4, where the disk becomes the limit. The cost is
CPU at the peak: each thread has its own connections, so fewer requests share a send.
