# gateway3-1: after a close by the gateway, `qemu-nbd` repeated an abandoned write

**Found by** an independent tester (a model) of the gateway's fixes. 0.6.0 has it too.

**Symptom.** `qemu-nbd` with `reconnect-delay` pauses, and its client abandons a write. `disk resize --reconnect` or a gateway restart closes the proxy's connection, and the client writes the block again through the gateway.
The first write then replaced the acknowledged one.

**Cause.** The fix of [clients3-1](clients3-1-proxy-repeats-refused-write.md) avoided only the closes of a refusal. The other clients' requests were recorded for each connection, but the proxy's writes outlive its connection.

**Fix.** A `ProxyRecord` belongs to the proxy's process, which is identified by its ID and start time. It ends when that process exits, or sends `NBD_CMD_DISC` on its last connection, which QEMU does when it closes the block device.
So the reason for a close no longer matters. Each change is appended to a file in `runtime_directory` before the write is submitted, and a successor or restarted gateway loads that file. A reboot ends the proxy, so nothing is synced.
If an append fails, the file is truncated, and an empty file refuses every write.

A restarted gateway takes its predecessor for [another gateway](gateway3-2-reader-fails-qemu-nbd-writes.md), except in the generations that the record has verified. Each write of the proxy and each heartbeat verifies the present one.

**What failed.** An independent tester (a model) of this fix lost a write in two ways, each with a gateway restart:

| problem | solution |
|---|---|
| If `runtime_directory` was full when the proxy connected, there was no file to truncate. | The file is then created empty. If that fails too, the connection is closed. |
| Beyond 16,384 ranges, the gateway omitted a write that its rounded ranges covered, but a rewritten file did not say how to round. | The file has the alignment, so loading it repeats the same steps. |

**Open.** That tester also found that `blockdev-del` during a disconnection sends no `NBD_CMD_DISC`. The next `blockdev-add` then keeps the record, and gets `EIO` where others have written. 0.6.0 does not have that.
The gateway sees the same process and the same negotiation as in a reconnection, which may repeat an abandoned write, so it must refuse both. `status` reports it. Since [clients5-2](clients5-2-second-node-erases-record.md), only the end of the process ends it.
The expected failure is `test_storage_daemon_writes_after_it_has_opened_the_disk_again[True]`.

**Cost.** While such a process runs, another client's write of new bytes costs one `write` call, and each heartbeat visits the disk's segments. A record takes up to 2 MiB in `runtime_directory`.
A proxy now gets `EIO` after a gateway restart too, where [another client has written](gateway3-2-reader-fails-qemu-nbd-writes.md).

**Tests.** `test_repeated_write_replaces_no_later_write`, which replaces the expected failure and adds handovers, restarts and a second gateway, and the rest of `test_reconnecting_proxies.py`.
