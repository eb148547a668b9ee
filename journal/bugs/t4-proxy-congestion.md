# T4: the tests' proxy could cut the metadata servers from each other

**Found by** a run of the tests on a loaded machine.

**Symptom.** `test_disk_serves_beside_a_killed_server_and_a_partitioned_neighbour` made no progress, in 6 of 6 copies that shared two cores.

**Cause.** To find the process behind each connection, the proxy parsed `/proc/net/tcp` before it forwarded a byte. Under load that
outlasted the nodes' timeouts, each new attempt added a thread and a row, and no connection to a metadata server completed again.
Without a majority, the disk had to wait.

**Fix.** The proxy asks the kernel for that one socket. All 6 copies then passed. The test is unchanged.
