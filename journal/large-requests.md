# 1 MiB requests and backup scans

## Problem

Sequential reads reached about half of the bare disk's rate, and a third of that after random overwrites. A busy device was never defragmented.
The targets: reads of 8 disks at 85% of the bare disk, writes 1.5 times as fast as in 0.5.0, and a scan that does not double its neighbors' p99.

All figures are from an idle 32-CPU AMD EPYC virtual machine, with 6 servers on files of one ext4 virtio disk. They are medians (ranges) of alternating runs.

## Fresh data

`bench/large-io --rows write read --seconds 1.5 --rounds 4` for 8 disks, and `bench/io-path --rows 'file/.*1m-d8/nbd' --seconds 1.5 --data-mib 128` for one. MiB/s:

| | write, 8 disks | read, 8 disks | write, one disk | read, one disk |
|---|---|---|---|---|
| bare disk, one copy | 1,964 (1,785-2,082) | 2,799 (2,646-3,262) | | |
| 0.5.0 | 682 (662-718) | 1,593 (1,542-1,663) | 465 (428-511) | 1,093 (1,050-1,267) |
| the gateway's streams on worker threads | 720 (675-766) | 1,652 (1,557-1,679) | 703 (678-707) | 1,178 (1,017-1,375) |
| that, and a pool of stripe buffers | 722 (694-732) | 1,615 (1,523-1,701) | | |
| **chosen:** that pool in huge pages | 1,224 (1,193-1,270) | 1,831 (1,761-1,864) | 839 (786-849) | 1,070 (1,029-1,100) |

The guess that page faults of new buffers were the cost was wrong: the pool alone gains nothing. Huge pages gain 1.7 times for writes. The likely cause: a stripe
is one segment of a device request instead of 64, and a request of this disk holds at most 254. Two copies now pass fio's rate on the bare disk, which uses small pages.
A server keeps up to 64 MiB of such buffers.

**The read target is missed, at 65%.** Neither worker threads nor huge pages removed the limit, and it is not isolated. The device is not it: a MiB takes
4 reads. A MiB costs 1.6 ms of server CPU and 1.4 to 2.4 ms of gateway CPU, for two socket crossings, encryption and copies, which the bare disk does not have.

## Overwritten data

`bench/large-io --rows overwritten --busy-seconds 5 --seconds 1 --disk-mib 32`: two random overwrites, 5 s of 4 KiB reads that keep the devices busy,
and three scans. The device reads include those of the defragmenter.

| | busy IOPS | busy p99, µs | first scan, MiB/s | third scan, MiB/s | its device reads per MiB |
|---|---|---|---|---|---|
| **kept:** no defragmentation while busy | 29,497 (29,374-29,947) | 963 | 296 (287-350) | 515 (369-608) | 251 |
| a scan rewrites the stripes that it has read | 28,291 (26,767-28,901) | 1,028 | 292 (272-493) | 488 (348-552) | 252 |
| 1% of the time | 27,697 (26,616-31,985) | 1,204 | 512 (425-607) | 665 (413-751) | 219 |
| 10% of the time | 24,605 (23,669-25,165) | 1,499 | 813 (776-1,045) | 1,123 (1,089-1,169) | 99 |

A scan of scattered data is at the device's limit: every block is a read of its own, and the bare disk reads 369 MiB/s (276-463) in random 4 KiB requests.
Only moving the data helps. 10% would cost a database a sixth of its IOPS for as long as it writes. 1% moves about 2 MiB/s on each device, so a device
that is overwritten faster stays scattered.

**Even 1% failed** (`0c9c71f8`, reverted). On rate-limited devices at 80% load, the longest stall without any fault rose from 72 to 220 ms, in one run each.
A share of the time does not bound the length of a step. Steps of a few blocks were not tried, so a busy device is still not defragmented.

Rewriting during the scan did not even lower the device reads. Why was not examined; it could never help a first scan.

## A scan beside a light disk

`bench/large-io --rows neighbor --seconds 1 --disk-mib 32`. Alone, the scan reads 1,108 MiB/s (1,022-1,160).

| | neighbor's write p99 alone, µs | beside the scan | scan, MiB/s |
|---|---|---|---|
| bare disk | 449 (432-461) | 34,865 (28,180-55,312) | 2,865 |
| **kept:** the fair queue | 1,679 (1,630-2,638) | 3,457 (3,391-4,293) | 637 (573-743) |
| a read is charged by 64 KiB instead of 16 | 1,843 (1,647-2,114) | 10,813 (9,241-12,517) | 1,293 (1,204-1,309) |
| a window of at least one stripe | 1,860 (1,761-1,876) | 6,652 (6,652-6,783) | 964 (935-1,072) |

The fair queue **just misses the target**, at 2.06 times the p99, and leaves the scan 57% of its rate. Both ways to a faster scan cost the neighbor far more.
