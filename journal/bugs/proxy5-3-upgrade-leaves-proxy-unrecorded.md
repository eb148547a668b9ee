# proxy5-3: a `qemu-nbd` that stayed connected through the upgrade from 0.6.0 had no record

**Found by** an independent tester (a model) of the fixes of clients5.

**Symptom.** At any time after that handover, the proxy's client abandons a write and another client writes the block. The abandoned write replaced the acknowledged one.

**Cause.** The unix connections of 0.6.0 are restored as direct, because of its default of `nbd_multi_conn`, and a direct connection got no record.

**Fix.** Unless `nbd_multi_conn` is set, the connection of an identified proxy is never direct. Its record starts at the handover, and is saved once that has committed.

**Cost.** Such a proxy gets `EIO` for what other clients write after the handover, like one that connects later. If another gateway owns the disk at the handover, earlier writes of that gateway can count too.
A write that was both abandoned and overwritten under 0.6.0 is in no record.

**Test.** `test_proxy_connection_from_the_previous_release_gets_a_record`.
