# What the kernel alone costs

## Problem

Four CPU targets were missed, and each profile was mostly kernel. A profile does not say whether the
requests that cause that time are avoidable. So they were counted, and `bench/kernel_floor.cc` makes the same
ones from a program with no other work. Counts are from `perf stat` on machine A; the comparisons are from
machine B, three runs.

## A server at 2,500 IOPS

| per second | count | avoidable? |
|---|---|---|
| reads; commits | 1,500; 1,940 | Each write has two copies, and few share a commit on 12 devices. |
| `io_uring_enter`, the only system call | 9,900 | The 5,000 that do not sleep could be fewer, but entering the kernel is under 1% of the profile. |
| sleeps of the loop | 4,900 | No: they already serve 10,800 events. |
| io-wq jobs, each with a sleep of the worker | 1,940 | One for each flush. A [blocking flush](block-store-commit.md) would let one device stop all; a device with FUA needs none. |
| sleeps for a flush | 2,070 | No. |
| sleeps for ext4's inode | 1,350 | Only on a raw device. They and their writes are 10% of the profile. |
| timer programmings | 160 | Negligible. |

petal takes 0.45 to 0.51 core and the control 0.38 to 0.39, with the same 4 context switches per operation.
The target of 0.25 is below the floor on these virtual machines, where a switch and its wake-up cost over
20 µs. The guess that some of those wake-ups were petal's own was wrong.

Rejected on paper: flushing through a second, clean file, which would skip the inode. That it makes the
first file's data durable is an accident of ext4.

## The peak on files

| per 100 operations | petal's servers | control |
|---|---|---|
| context switches | 37 | 24 |
| device requests | 70 | 61 |
| flushes | 4.4 | 2.9 |
| CPU per operation on machine A (µs) | 34 to 37 | 21 to 22 |
| on machine B | 27 to 31 | 14 to 17 |

The control has one connection for each server, where a gateway with two threads has two, so its batches are
larger. petal's own code and libraries are 28% of the servers' profile, with no function above 1.9%.
With the gateway's 15 to 17 µs, even servers at the floor would need 29 to 34 µs in all, against a target
of 37 to 40. One gateway thread saves 4.5 to 9.5 µs, but loses 16 to 46% of the sequential rate, also with
[workers](worker-pool.md); the default stays at two. Nothing here closed the gap.

## In memory

| | 2 threads in all | 16 | ratio |
|---|---|---|---|
| petal (thousand IOPS) | 256, 187, 215 | 1,017, 768, 921 | 4.0, 4.1, 4.3 |
| control | 785, 789, 812 | 2,548, 2,760, 3,610 | 3.2, 3.5, 4.4 |
| control, in another virtual machine | 589, 767, 820 | 3,442, 3,444, 3,159 | 5.8, 4.5, 3.9 |
| CPU per operation, petal (µs) | 7.5, 10.1, 8.8 | 15.2, 16.2, 15.7 | |
| CPU per operation, control | 2.6, 2.5, 2.5 | 4.6, 4.3, 4.1 | |

The control's servers are processes that share nothing, and each still becomes 1.7 times slower when all
32 virtual CPUs are busy, as petal's threads do. The machine limits the scaling, not the server.

The rate per core is not at the floor. The control reuses one cached buffer, whereas petal's profile is 47%
kernel, 9% AES-GCM, 4% checksums, 6% libc and 33% its own code, of which the largest part is the copy
into the write buffer, at 4.5%. Mapping tmpfs files would save their page lookups, 8%, but only in this benchmark.
