# H13: a file system that was full for 2 s stopped all disks until a restart

**Found by** an independent test of the block store.

**Symptom.** Another file fills the file system under sparse device files during one write. Afterwards even reads get no reply.

**Cause.** `LogWriter::Fail` made every write error permanent.

**Fix.** After `ENOSPC` or `EDQUOT` from a write or a flush, the whole batch is written again every 100 ms. That is safe, because all writes
that are not yet durable belong to that batch. Meanwhile the device counts as hung: it is bypassed, goes down after `device_timeout` with the error as
its reason, and returns by itself. Other errors stay permanent.

**Cost.** None. While every device of a segment lacks space, its reads still wait.

**Tests.** `test_devices_return_when_their_file_system_has_space` fails with 0.4.0; `full_host_test.cc` covers the flush. The reproduction script passes.
