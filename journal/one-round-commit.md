# Acknowledging a write after one device round

## Problem

The fix of [W3](bugs/w3-damaged-last-batch.md) made each write wait for two commit blocks, and a lone write 47% slower. Its argument was that a
torn batch equals a damaged one, bit for bit. That holds because a batch goes to free blocks of unknown content.

## Options

| option | outcome |
|---|---|
| Report every incomplete last batch, and let peers and the owner decide | Rejected on paper. Both copies write a block at the same time, so an ordinary power loss leaves both ambiguous. Dropping then can return old data, and waiting needs an operator. |
| Read or zero the free blocks in advance, and write data and commit there in one request | Rejected on paper. It needs long free runs, which an aged device lacks, and a further transfer for each block. |
| One ring of known content, with data and commit in one request | Fastest, by 10 to 13%. One unreadable flash page would make the frame ambiguous, and one lost write would be a silent rollback. Two rounds tolerate both. |
| **Two distant rings of known content** ([the intent log](../docs/intent-log.md)) | Chosen. As before, any one request may be lost, misdirected or destroyed. |

A small io_uring program bounded the gains first. Two threads commit at once to files on one virtio disk without FUA, on a shared machine; p50 of the slower, in one run of 600:

| commit | µs |
|---|---|
| two writes, flush, write, flush (0.5.0) | 787 |
| two writes of 8 KiB, flush | 484 |
| **two writes of 8 KiB with `RWF_DSYNC`** | 347 |
| one write of 12 KiB with `RWF_DSYNC` | 297 |
| the two writes without any flush | 125 |

## What no design with one round can do

Let a power loss destroy every block that is being written. The device then equals one that acknowledged those blocks and lost them afterwards.
Two rounds need no help in that case. The intent log reports a rollback, and the existing witness rules decide, so no seal rule changed.
It needs an operator only if the same block is destroyed in both rings, no sector of the frame is left unwritten, this happens on every replica, and the owner is lost.
A store with an only copy has no peer, and so keeps two rounds for all of its segments.

## Results

`bench/io-path --seconds 1.5` on an idle virtual machine: 32 CPUs (AMD EPYC), Linux 6.18, ext4 on one virtio disk, six servers, real files, NBD.
Medians and ranges of three alternating runs, with the servers' CPU µs per operation. Commit `9f69edbf` holds the rejected variants.
Each row of 0.5.0 has one very slow run, whose cause is not established, so the second row is the fairer base.

| variant | writes/s, depth 1 | CPU | 60/40 at depth 16 | CPU | 60/40 on 8 disks | CPU |
|---|---|---|---|---|---|---|
| 0.5.0 | 1,100 (157-1,505) | 965 | 13,400 (7,900-15,900) | 150 | 89,000 (53,000-95,000) | 34.9 |
| 0.6.0 with two rounds | 1,292 (1,265-1,370) | 1,087 | 15,400 (12,400-15,800) | 150 | 101,000 (97,000-102,000) | 35.1 |
| that with `RWF_DSYNC` for two writes | 1,287 (1,178-1,399) | 1,045 | | | | |
| **intent log** | 1,797 (1,603-1,896) | 726 | 19,300 (19,000-19,400) | 101 | 102,000 (101,000-103,000) | 35.4 |
| **and `RWF_DSYNC` for ordinary batches** of 2 writes (depth 16) or 4 (8 disks) | | | 20,000 (18,300-20,700) | 98 | 110,000 (102,000-111,000) | 30.9 |
| one ring | 2,022 (1,945-2,028) | 622 | 21,300 (20,800-22,800) | 96 | | |
| frames of at most 5 blocks | | | 18,700 (18,600-19,700) | 105 | | |
| servers poll for 1 ms after a reply | 1,946 (1,767-2,153) | 1,950 | | | | |
| a commit with six waiters is delayed by 400 µs | | | | | 95,000 (88,000-104,000) | 38.1 |

| reads/s at depth 1 | NBD | CPU | vhost-user | CPU |
|---|---|---|---|---|
| 0.5.0 | 3,308 (802-3,562) | 169 | 4,385 (4,293-5,138) | 146 |
| **0.6.0** | 3,448 (3,259-3,618) | 155 | 4,017 (3,828-4,174) | 159 |
| servers poll for 1 ms after a reply | 4,373 (4,351-4,557) | 790 | 6,435 (5,734-7,059) | 680 |

In the measured build, that variant extended the gateway's polling too. Through vhost-user, the intent log gave 1.34 times the writes of 0.5.0 at depth 1, and 1.26 times at depth 16.
On four connections at depth 64 it gave nothing, since those batches exceed a frame. The lower vhost-user read rate is unexplained.

The final build was measured only on a machine with a load average of 70 to 140, where all ranges overlap. Against 0.5.0 it had 2.16 times the writes at depth 1, but 0.71 times the
60/40 rate at depth 16 and 0.77 on 8 disks. Seven further runs at depth 16 gave 1.15 times the rate of two rounds.

In open loops on a shared machine, three runs each, the six servers of 0.5.0 and of 0.6.0 used 0.21-0.23 and 0.13-0.16 cores at 500 operations a second,
0.49-0.56 and 0.43-0.57 at 2,500, and 0.007-0.013 and 0.013 at 2. That last difference is two clock ticks. An idle store has no timer and no write of the intent log.

## Missed targets

| target against 0.5.0 | reached | limit |
|---|---|---|
| writes at depth 1: 2 times | 1.63; 1.39 against the fairer base | Of 538 µs, about 230 are outside the device, as for a read. The disk takes 117 µs for one durable write, and both replicas share it, so it serves four. Neither one ring (1.84) nor polling (1.77) reaches 2. |
| reads at depth 1: 1.3 times | 1.04 | The device takes 50 of 279 µs. Polling servers reach 1.32, at five times the CPU time per read, so they were rejected. No second variant was measured: petal's own code is 16% of a server's profile at depth 16. |
| 60/40 at depth 16: 1.7 times | 1.49; 1.30 against the fairer base | The median, a read, stays at about 650 µs in every variant. One ring gives 1.59, and smaller frames 1.40. |
| a third less CPU time on 8 disks | 11%; 35% at depth 16 | The kernel has 71% of the profile, context switches and wake-ups 24%, and no function of petal over 1.1%. Frames gain nothing there, and delayed commits lose. |

## Wrong guesses and traps

- **`RWF_DSYNC` [gains nothing without FUA](block-store-commit.md).** That is true at depth 1, but at the peak it saves the worker thread of each `fdatasync`.
  It costs a flush for each write, so a device without FUA gets it only after three consecutive flushes under 500 µs. No drive with slow flushes was available.
- **`RWF_DSYNC` always flushes.** A FUSE file system with `direct_io` received such a write and no `fsync`. Only block devices, ext4 and XFS now get the flag.
- **Frames always pay.** On devices that serve 1,000 blocks a second, their extra blocks raised a stall in `SerialDeviceTest` to 1,037 ms, against a limit of 600.
  A device with a configured bandwidth limit keeps two rounds. A limit that the host imposes is not detected.
- **A lone commit block may use `WriteDurably`.** Where that is a write and a flush, a pause of the process between them counted as a hung device.

## Tests

`spec/intent_log.pml` came first; each of its nine removed rules violates a property. `IntentLogTest` tries all 1,296 combinations of six states of a frame's four blocks.
Tests catch ten planted bugs. One reuses a block that a frame has freed as soon as its write-back is durable. That does harm only if the frame
is still not durable then, and the write-back is damaged before its confirmation; `OvertakenFrameTest` arranges that.
