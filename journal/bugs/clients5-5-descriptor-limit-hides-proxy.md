# clients5-5: at its open-file limit, the gateway did not recognize `qemu-nbd`

**Found by** an independent tester (a model) of the clients.

**Symptom.** `qemu-nbd` reconnects with an abandoned write while the gateway has one free file descriptor. The write replaced an acknowledged one.

**Cause.** The socket took that descriptor, so `InspectProcess` could not open `/proc/PID/stat`. The gateway took the failure for "not a proxy", and did not consult the record.

**Fix.** `InspectProcess` returns its error. If descriptors or memory are lacking, the gateway closes the connection before its first request, and a handover fails, so that the old process continues.
Looking the record up by process ID would not do: a proxy's first connection would get no record.

**Cost.** A unix connection to a writable disk needs two free descriptors instead of one.

**Test.** `test_proxy_that_takes_the_last_descriptor_replaces_no_later_write`. The handover has none.
