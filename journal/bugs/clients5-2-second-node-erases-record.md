# clients5-2: a proxy's record was erased while it could still send an abandoned write

**Found by** an independent tester (a model) of the clients. A review of the other ways to erase a record found the second case.

**Symptom.** An abandoned write replaced an acknowledged one in two cases:

1. A gateway restart disconnects an idle block node of `qemu-storage-daemon`. The daemon opens and closes a second node for the disk. The first one then reconnects with the write.
2. A gateway pauses, and a copy with its name takes over and writes. The original continues, and later serves the attachment again.

**Cause.** In case 1, `NBD_CMD_DISC` on the last *open* connection erased the record. In case 2, the displaced gateway took its attachments for ended, and removed their files.

**Fix.** A record ends only with its process, or once every connection of that process has ended with `NBD_CMD_DISC`. A handover passes the count; a restarted gateway assumes a disconnected node.
The end of an attachment removes its files only if no recorded process runs. Each later detach and each start tries again.

**What failed.** Keeping the file fixed case 2 only if the original was restarted. Otherwise its session still took every generation for its own. Each start of an attachment now counts the earlier generations as another gateway's.

**Open: a reconnection looks like a second node.** Two runs, after a connection has ended without `NBD_CMD_DISC`:

1. The node reconnects, and is closed. Another client writes. A new node writes the same block.
2. A second node is opened, and closed. Another client writes. The first node reconnects, and sends an abandoned write to that block.

The gateway receives the same bytes, so it must refuse both. The expected failure is `test_storage_daemon_writes_after_it_has_closed_all_its_nodes[restart_gateway]`.

**Cost.** Run 1 succeeded before this fix. After an interrupted connection, `blockdev-del` and `blockdev-add` no longer end a refusal; a restart of the proxy, or a new attachment, does.
The record of a proxy that outlives its attachment stays in `runtime_directory` until a later detach or start.

**Tests.** `test_record_outlasts_a_second_node_of_its_proxy`, `test_record_outlasts_a_copy_of_its_gateway`, `test_detach_removes_the_records_of_exited_proxies`.
