# gateway3-2: one reader failed the writes of `qemu-nbd` until it was restarted

**Found by** an independent tester (a model) of the gateway's fixes. The fix of [clients3-1](clients3-1-proxy-repeats-refused-write.md) had caused it; 0.6.0 does not have it.

**Symptom.** `qemu-nbd` or `qemu-storage-daemon` serves a disk from its unix socket. After one `nbdinfo --map`, or one open through a second gateway of a `--shared` disk, all its writes got `EIO`. `status` reported no problem. No data was wrong.

**Cause.** A refusal no longer closed that connection, and the close was the only reset of the refused ranges. QEMU does not replace an open connection.

**Fix.** Only other clients' *writes* refuse a write of such a proxy, and `status` reports a refusal as `proxy_writes_refused`, with the process and the remedy.

Another gateway's ownership no longer counts, unless it has written the segment. The record has a *verified generation* for each segment, at first the one in which the proxy opened the disk.
A write is admitted if no other instance has owned the disk in a later generation, or if `SegmentConfig::base`, the last write before the present generation, is not from a later one. The present generation is then verified.
No write can hide another gateway's: a later write only raises `base`, and a refusal verifies nothing.

**Open: reads and a working proxy exclude each other.** Two runs:

1. The proxy's client sends W and closes. Another client reads the block. The proxy then forwards W.
2. Another client reads the block. The proxy's client then sends W, and the proxy forwards it.

The gateway receives the same bytes at the same times, and NBD has no message that the proxy's client must answer. Run 2 is a backup beside a running guest, so W must succeed (P4). It then succeeds in run 1 too, after the read, as in 0.6.0.
A close does not separate the runs, because this proxy repeats W in both. One `EIO` followed by a reset fails run 2, and admits a second abandoned write. Refusing the reader fails the backup.
Run 1 replaces no acknowledged write, and the read has returned the latest one (P2), but W breaks N4 for the proxy's client. The expected failure is `test_write_that_qemu_nbd_delays_follows_no_later_read`.
The same two runs with a write instead of the read lose data, so there the gateway refuses both.

**Open: an open during an outage.** An independent tester (a model) of this fix found that a proxy which opens a `--shared` disk while its gateway cannot acquire it gets `EIO` for the owner's *earlier* writes. 0.6.0 does not have that.
The owner can still write after the open, and a version has no time, so the gateway must count them. No fix was attempted: a longer negotiation ends after 30 s (N7), and would keep the proxy from a disk with one unavailable segment.
`status` reports it. The expected failure is `test_proxy_writes_after_it_has_opened_a_shared_disk_in_an_outage`.

**Cost.** A proxy's writes still fail where another client has written, until it is restarted. That includes the destination of a live migration between two `qemu-storage-daemon` processes.
The rule for other gateways can refuse too much: it also counts a flatten. Until [proxy5-2](proxy5-2-local-write-refuses-segment.md), it counted a write through this gateway in a generation that ended before a heartbeat verified it.

**Tests.** `test_proxy_writes_beside_readers`, which replaces the expected failure, and `test_status_reports_a_refusal_until_the_proxy_exits`.
