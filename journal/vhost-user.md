# vhost-user-blk

## Problem

Through NBD, QEMU's main thread takes each request from the virtqueue, and copies it through a socket to the
gateway and back. A prototype showed that a shared-memory path would halve the CPU time of both together.

## A library

| option | verdict |
|---|---|
| QEMU's libvhost-user | Debian 12 does not package it, and nothing is vendored. |
| DPDK's librte_vhost | Packaged, but it brings DPDK's runtime and its own socket thread. Not tried. |
| Our own, on the kernel's virtio headers | Chosen. |

## Decisions

**Reads are copied too.** Reading directly into the guest would save one copy. The disk cannot cancel a request,
though, so after a disconnection it would write into pages that the guest has reused, and every change of the
memory table would have to wait. With a copy at the completion, a closed device simply forgets the guest.

**Requests complete out of order,** and the specification's shared table records those in flight. Completing in
order would need no table, but one stalled segment would then stall the whole queue. With the table ignored,
the load generator saw a request completed twice within three restarts.

**A write waits on a full device.** QEMU has no `werror=stop` for this device, and an error would stop the
guest's file system. At first such a write kept its buffer and held up a stop, so a full cluster blocked the guest's
reads and QEMU's monitor. Now only its head is kept, and it is parsed again at each retry.

**A truncated memory file** raises SIGBUS, which would kill every VM's gateway. Requiring sealed memfds would
exclude hugetlbfs files, so a handler replaces the mapping and fails that device.

## What QEMU 7.2's source showed

The specification says none of this.

| behaviour | consequence | answer |
|---|---|---|
| `vhost_user_async_close` clears `started`, so `vhost_sync_dirty_bitmap` discards the log. | A gateway crash during a migration corrupts guest memory. Reproduced. | A back end that starts during a migration marks all memory dirty. |
| A migration completes without a back end, and the table is not migrated. | The destination would repeat the wrong requests. | A clean stop leaves a mark in the used ring. Without it or a table, a queue does not start. |
| A reconnection starts the queues even after the VM has migrated away. | Requests left in the source's ring would overwrite the destination's newer writes. | A stop completes everything in the ring, not only what is in flight. |
| A configuration change is ignored while the device is stopped, and not read after a reconnection. | A resize would be lost. | The gateway reports the size at each start. |
| A disconnection while the device is stopped removes the socket's handlers for good. | The guest waits until the next pause and resume. Reproduced. | None is possible in the back end. It reports a connection that stays silent. |

We also designed a record of the requests in flight inside the unpublished part of the used ring, which would
migrate with the guest. It was dropped, because the lost dirty pages make such a migration unsafe anyway.

## What it gained

`docs/vhost-user.md` has the table. QEMU's CPU time fell from 75 to 28 µs a request, and nothing else changed beyond
the noise. We expected a lower latency in `petal bench`, but its NBD client is already as direct as a virtqueue: the
time is in the round trip to the servers and in the device.

We guessed that the front end's wake-up hid a gain, and made it poll for 200 µs as KVM does. Reads took 198 µs
(170-305) with polling and 208 (197-262) without, so that was not the cause. The gateway does not poll the rings;
that is untried.

## Wrong guesses in the tests

Comparing all memory after a migration failed in 2 of 5 runs, once by ten bytes in one page. We suspected our log. QEMU 7.2's
emulator misses processor writes if the memory's size is a multiple of 256 KiB (its later commit 03bfc2188f). With
8 KiB more, 12 of 12 runs matched.

That comparison then passed with our logging removed. Each `dd` faulted its buffer in, so the processor had
dirtied every page that the gateway wrote. The guest now keeps one buffer that only the device writes.

## Measurements of 0.4.0

`bench/vm-cost --seconds 3` ran 0.4.0 on an otherwise idle 32-core AMD EPYC virtual machine, with 6 servers on prewritten
ext4 files. Each figure is the median and range of three alternating runs, with 4 KiB requests.

| measure | NBD | vhost-user |
|---|---|---|
| read p50 at depth 1 (µs) | 235 (216-265) | 198 (170-305) |
| write p50 at depth 1 (µs) | 537 (468-538) | 555 (432-583) |
| 60/40 IOPS, 8 disks at depth 32 (thousands) | 121 (113-131) | 115 (109-130) |
| CPU per request in that run, gateway and servers (µs) | 46 (45-49) | 49 (42-51) |
| CPU per guest request in QEMU (µs) | 90 (76-92) | 28 (25-34) |
| the same in the gateway (µs) | 92 (79-94) | 79 (70-89) |
| the same in both (µs) | 183 (155-184) | 107 (95-124) |

The first four rows come from `petal bench`, so their NBD figures omit QEMU, and all their ranges overlap:
vhost-user-blk saves CPU time in QEMU, and has shown no lower latency. In the
last three, fio runs at depth 32 in an emulated guest, without verification, and the emulated processor's thread is
not counted. That guest reaches only 4,800 to 6,800 IOPS, at which a request costs the gateway five times as much as
at its peak. QEMU still relays interrupts there, which KVM does without it.
