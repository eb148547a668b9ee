# A gateway restart while QEMU pauses a VM makes its saved state unusable (open)

**Found by** an independent test of the clients.

**Symptom.** The gateway stopped while QEMU's `stop` waited for requests. The paused VM was saved 10 s later, and did not run when restored.

**Cause.** The requests stay unfinished, and the queues get no stop mark. QEMU 7.2 counts the device as stopped, so it does not start it on the
next connection, and the idle marks of [W21](w21-paused-vm-saved-state.md) are never set.

**Why it is open.** The next gateway gets no access to the guest's memory, and the table of requests in flight is not saved. Refusing that state
is the only right answer. Resuming the VM once before the save avoids it, which `status` now says.

**Test.** `test_vm_is_saved_after_a_gateway_crash_interrupts_its_pause`, an expected failure unless the VM is resumed.
