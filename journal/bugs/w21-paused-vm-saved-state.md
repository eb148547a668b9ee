# W21: a VM that was paused during a gateway restart saved a state that did not load

**Found by** an independent test of vhost-user.

**Symptom.** The save or migration succeeded, and the destination's QEMU exited with an inconsistent `last_avail_idx`.

**Cause.** QEMU 7.2's `vhost_user_blk_connect` starts the queues of a paused VM. Saving that VM changes no run state, so
QEMU never sends `GET_VRING_BASE`, and saves the index from before the gateway's completions. There was no stop mark either.

**Options.** No message says whether the VM runs. Holding the completions would freeze a running guest that waits for them.
Moving the used index back would corrupt the ring of one that has seen them.

**Fix.** After a reconnection, the gateway assumes that the guest may be paused until it changes an available ring.
Meanwhile the queues carry idle marks, which a destination accepts if no request has followed them. These suppress kicks, so the rings are polled. If completions stay unread
for 0.5 s, the gateway closes the connection, at which QEMU takes the used index as its own. No mark is set during a
migration, because a further disconnection would lose the dirty log.

**Cost.** After a gateway restart, the first request of an idle disk waits up to 20 ms.

**Left.** A save that ends in that 0.5 s still does not load.

**Tests.** `test_vm_that_is_paused_during_a_gateway_restart_migrates`;
`GuestThatIsPausedAtAReconnectionCanBeSavedWithoutAStop` and the two unit tests after it.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
