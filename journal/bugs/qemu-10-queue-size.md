# No vhost-user VM booted on QEMU 10.0.13

**Symptom.** The gateway closed each connection at the device's start, QEMU reconnected every second, and `status` showed no problem.

**Cause.** That version's `virtio_add_queue` gives every queue 1,024 entries. `GET_INFLIGHT_FD` still has the `queue-size`
property, 128, so the queue exceeded its inflight table.

| option | verdict |
|---|---|
| Print `queue-size=1024`. | Options that were printed earlier would still fail. |
| Reply with a larger queue size. | QEMU ignores that field. It keeps only the region's size. |
| Give every table 1,024 entries. | After a downgrade, 0.5.0 would look for a running VM's tables at the wrong offsets. |
| Append tables of 1,024 entries, for the queues that need them. | Chosen. It adds 16 KiB of sparse memory for each queue. |

`status` now reports a disk whose connections are refused twice within 10 s.

**Tests.** `VhostUserServerTest` starts queues that exceed the announced size. See also `test_status_reports_a_connection_that_the_gateway_keeps_refusing`.
