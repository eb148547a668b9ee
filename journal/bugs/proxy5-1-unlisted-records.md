# proxy5-1: a gateway that started at its open-file limit loaded no proxy record

**Found by** an independent tester (a model) of the fixes of clients5.

**Symptom.** A restarted gateway learns an attachment while it has no free file descriptor. `qemu-nbd` later reconnects with an abandoned write, which replaced an acknowledged one.

**Cause.** `ProxyRegistry` ignored the error of listing its directory, so `EMFILE` meant "no records", and the reconnection got an empty record. `ClientRecords::RemoveAttachment` took the same error for "no proxy runs".

**Fix.** `LoadRecords` fails if the directory or a record exists and cannot be read. The endpoint then admits no client, since other clients' writes must be recorded too, and retries each second. A handover fails, and `RemoveAttachment` keeps the files.

**Cost.** A disk is not served while its records are unreadable. Before, an unreadable record refused only its proxy's writes.

**Test.** `test_gateway_serves_no_client_until_it_has_read_the_records`, with `ELOOP` in place of `EMFILE`. The handover and `RemoveAttachment` have none.
