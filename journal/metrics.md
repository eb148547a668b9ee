# Metrics and `top`

## Problem

An operator needs counters and latency histograms per device and per disk. The I/O path has no locks
and no shared cache lines, and experiments run 240 daemons on one machine.

## Options

| option | result |
|---|---|
| prometheus-cpp's `Counter` and `Histogram` objects on the I/O path | Not built: they are thread-safe, so each request would pay for synchronization that one thread does not need. |
| Plain counters per thread, read through the event loop for each scrape | Chosen. A thread that does not answer in 2 s is left out of that scrape. |
| A small HTTP server on our own event loop | Not built. The guess was that the library's server would poll often; it does not (below). |

The library's `Exposer` adds two threads. Its destructor waits for a 2 s poll (0.99 s in one
measurement), which would lengthen every restart, so the daemon never destroyed it.

Debian builds the `Exposer`'s HTTP server, civetweb, without IPv6 (`mg_check_feature(8)` returns 0), so
libevent's replaced it, on one thread. prometheus-cpp still formats the text.

The histogram is the load generator's, with 32 buckets per power of two. A scrape folds it into 16
buckets. `top` subtracts two copies of it, which gives percentiles within 3%.

## Cost

Six storage servers and a gateway on sparse files, on a 32-core machine with a load average of about
50 from other work: `petal bench --gateway gateway-0 --disks 8 --working-set 16M --depth 32`, at
15,700 IOPS. That much noise hides a small difference in throughput, so the cost was taken from a
profile instead of from alternating runs.

| measure | value |
|---|---|
| `perf record -e cpu-clock` samples of those daemons in `Histogram`, `MeteredDevice` and `RequestPipeline::Recycle`; two profiles | 0.54% and 0.48% |
| CPU of the two HTTP threads without scrapes | 0.23 ms in 10 s |
| a scrape under that load, median of 21: metadata, storage, gateway with 8 disks | 1.3, 1.1 and 3.9 ms |
| its size | 3, 8 and 58 kB |

The profile omits a few increments that are inlined into other functions, and includes the work that
`Recycle` did before.

## The leader

- `top` could have used summaries in heartbeats, at a constant cost. Instead the leader passes one
  request to each node, which takes two samples and answers with a row per server or disk. It costs
  nothing while nobody watches, and two viewers do not disturb each other's intervals.
- `status` examined every segment, 400,000 at 12,500 disks, on the thread that runs failovers. A
  scrape would have repeated that every few seconds. It now examines only the disks with an
  unsettled segment or a device that is not up. A temporary assertion that every other disk is `ok`
  held on 1,500 simulator seeds. Neither this nor `top` has been timed at that size.
- Measuring the state means serializing it, so the interval between measurements grows with its size.
