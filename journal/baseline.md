# Baseline

The first working commit is `a5de0f0`. Later versions are measured against it. It has no TLS.

`bench/run` with its defaults, three runs on an otherwise idle virtual machine: 32 CPUs (AMD EPYC),
126 GiB, Linux 6.18, ext4 on one virtio disk (write-back cache, no FUA). 6 storage servers on
prewritten 1,366 MiB files, 8 prewritten 256 MiB disks, random 4 KiB requests through NBD, durable
writes, every read verified.

| figure | run 1 | run 2 | run 3 |
|---|---|---|---|
| read p50 / p99, depth 1 (µs) | 257 / 387 | 225 / 338 | 305 / 481 |
| write p50 / p99, depth 1 (µs) | 556 / 813 | 593 / 846 | 548 / 847 |
| peak 60/40 IOPS | 103,354 | 121,452 | 108,220 |
| write p99 at the peak (ms) | 5.8 | 4.9 | 5.5 |
| CPU per operation: storage + gateway + metadata (µs) | 26.0 + 9.6 + 0.15 | 23.1 + 8.2 + 0.13 | 25.5 + 9.2 + 0.15 |
| open loop at 80%: offered IOPS, all achieved | 82,683 | 97,162 | 86,576 |
| worst disk's p99 before the kill (ms) | 5.9 | 5.4 | 4.5 |
| longest stall at the kill (ms) | 35 | 34 | 38 |
| worst disk's p99 from 1 s after the kill (ms) | 5.6 | 7.3 | 4.5 |
| worst disk's p99 during repair (ms) | 24 | 256 | 15 |
| longest stall of the run, always during repair (ms) | 47 | 278 | 50 |
| restart to health `ok` (s) | 6.4 | 8.6 | 5.5 |

In all three runs the peak is the gateway's one thread: IOPS times its CPU per operation is 0.99 core.

One round of `bench/compare --disk-mib 256 --seconds 3` on the same machine and commit:

| figure | petal | Ceph 16 | bare disk, one copy |
|---|---|---|---|
| read p50, write p50, depth 1 (µs) | 232, 545 | 518, 2,089 | 69, 144 |
| 60/40 IOPS, and write p99 (ms) | 96,598, 6.0 | 31,212, 28.7 | 81,612, 15.4 |
| CPU per operation (µs) | 36 | 720 | 23 |
| 1 MiB sequential write, read (MiB/s) | 586, 1,300 | 942, 3,157 | 2,492, 2,755 |
