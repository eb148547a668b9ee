# A detach or a gateway restart let a refused guest run

**Found** during development, as a remainder of [W15](w15-incomplete-migration.md).

**Symptom.** A destination had refused a VM whose migration lost pages. Its disk was detached or its gateway restarted, as in a rolling
restart, and the guest ran.

**Cause.** The gateway refuses by withholding a reply. When the connection ends, QEMU 7.2 logs a failed start of the device and starts the processors.

**Fix.** The gateway sends its own end of the socket over the back-end channel. QEMU does not read that channel while it waits, so the kernel
keeps the socket open until QEMU exits.

**Cost.** Once the gateway has closed its descriptor, `status` no longer reports that QEMU, which still waits.

**Test.** `test_refused_guest_does_not_run_after_a_detach_or_a_gateway_restart`.
