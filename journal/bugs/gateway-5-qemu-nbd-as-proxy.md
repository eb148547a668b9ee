# gateway-5: `qemu-nbd` counted as a direct client although it is a proxy

**Found by** an independent tester (a model) of the gateway.

**Symptom.** With `qemu-nbd` in front of a unix socket, an abandoned write replaced an acknowledged one, as in [W63](w63-proxy-delivers-abandoned-write.md).

**Cause.** Every program whose name starts with `qemu` was direct.

**Fix.** `qemu-nbd` and `qemu-storage-daemon`, which forward the requests of other clients, are not.

**Cost.** They [get `EIO`](clients3-1-proxy-repeats-refused-write.md) for a write of bytes that another client has written.

**Test.** `QemuToolsThatForwardRequestsAreNotDirect`.
