# An emulated machine of the deployment test froze (open)

**Found by** `test_documented_procedures`, which CI skips, in one run at `e055b17`. A run at `fb2aed0` passed.

**Symptom.** During its first `virsh create`, a compute host stopped answering SSH, and its gateway disconnected. Both emulated processors
stayed busy for 26 minutes. Neither its console nor its system log showed a cause. After a power cycle, the same command succeeded.

**Cause.** Unknown. The whole machine stopped, which suggests QEMU's emulation or the guest kernel. No fix was tried.

It did not recur in a later run of that test, nor in eight runs that started a VM on one machine. On an overloaded host, a single SSH command can take a minute.
