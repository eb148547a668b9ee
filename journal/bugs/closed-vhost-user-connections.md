# Closed vhost-user connections locked out the next QEMU

**Found by** an independent test of the clients.

**Symptom.** While a disk's requests waited, its QEMU was killed and started four times. The fifth could not start.

**Cause.** The limit of four connections counted closed ones with unfinished requests.

**Fix.** Those have their own limit of 32, as with NBD.

**Cost.** They can hold up to 48 MiB each until the disk serves again.

**Test.** `test_killed_vms_with_waiting_requests_do_not_lock_out_the_next`.
