# clients5-3: after a reader and `metadata recover`, every write of `qemu-nbd` failed

**Found by** an independent tester (a model) of the clients.

**Symptom.** A reader on a second gateway is the last owner of a `--shared` disk, and the metadata is recovered. The only writer, `qemu-nbd`, then got `EIO` until it was restarted. No data was wrong.

**Cause.** A recovery that does not know a segment's `base` sets it to the start of the replicas' last generation. The gateway took that for a write in the reader's generation.

**Fix.** A `base` with the sequence 0 means that the last write is from an *earlier* generation: the seal would have raised it otherwise.
That leaves the generations between the proxy's and the reader's. Each heartbeat therefore verifies those before a segment's present one, also while another gateway owns the disk, if the true `base` shows that they have no write.
Both steps use only generations without a write, so a recovery admits no write that would have been refused without it.

**Not tried.** The recovery could take `base` from the configs that running stores remember. That changes which replicas may enter a generation, and fails after a restart of those stores.

**Open.** If the proxy's gateway sends no heartbeat between the reader's last acquisition and the recovery, nothing shows that the earlier generations have no write, so the refusal is right. `status` reports it.
The expected failure is `test_proxy_writes_after_a_recovery_and_a_reader_that_its_gateway_has_missed`.

**Cost.** While another gateway owns the disk, each new generation appends 24 bytes for each segment to the record's file.

**Tests.** `test_proxy_writes_after_a_reader_and_a_metadata_recovery`, and `test_repeated_write_replaces_no_write_from_before_a_metadata_recovery` for the opposite mistake.
