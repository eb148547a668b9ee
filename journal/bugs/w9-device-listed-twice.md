# W9: a store that was listed twice was destroyed, or taken for rolled back

**Found by** two independent tests, of the deployment and of the leader.

**Symptom.** With one drive under two paths and two threads, its data was discarded within 35 s. With a device and its copy, the
server never registered, and the intact device then counted as rolled back.

**Cause.** Nothing compared the UUIDs of a server's devices, and the instance that the leader refused still ran its `Discarder`.
`Open` also wrote a commit block before any check, even to another server's store, or when `storage format` then refused.

**Fix.** Recovery is read-only, and `BlockStoreOptions::admit_store` decides before the first write. The daemon checks the store's cluster and
server there, and waits in `DeviceRegistry` for the UUIDs of all threads. Two equal ones prevent the start, because nothing tells a copy from
its original. A device that answers only after its timeout is not written either. Discards begin with the first map from the leader.

**Cost.** A slow or hung device delays the other threads' start by up to five times `device_timeout`. The first version waited for every log's replay without a limit,
which an independent test found; `test_slow_device_delays_no_other_thread_for_long` shows that. A cluster with a node of 0.3.0 discards nothing.

**Not covered.** Two processes with the same server's credential, on two paths of one drive, both write their boot records to it. The
refused one no longer discards.

**Tests.** `test_device_identity.py` fails with 0.4.0. Both reproduction scripts pass.
