# proxy5-2: beside a reader on another gateway, a local write refused whole segments of `qemu-nbd`

**Found by** an independent tester (a model) of the fixes of clients5.

**Symptom.** `qemu-nbd` has a `--shared` disk open, a second client of its gateway writes, and a client of another gateway reads. The proxy then got `EIO` for bytes that nobody had written. 0.6.0 refuses none.

**Cause.** Only heartbeats and the proxy's own writes verified its record. A generation with a local write that began and ended between two heartbeats counted as another gateway's.

**Fix.** The confirmation of any NBD write verifies its segments in all the attachment's records. The rule of `ProxyRecord::VerifySegment` is unchanged, and the record has the written bytes since their admission, so no abandoned write is admitted.

**Cost.** Each write has one lookup per proxy and segment, and the first of a generation appends an entry to each record.

**Test.** `test_proxy_writes_after_a_local_writer_and_a_reader_on_another_gateway`.
