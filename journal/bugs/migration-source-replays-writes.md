# A migration's source repeated old writes after the VM had left

**Found by** an independent test of the clients.

**Symptom.** A migration completed while the source's gateway was down, and the operator reset the VM, as `status` said. When that gateway
returned, the source's QEMU reconnected, and its old requests overwrote newer data.

**Cause.** The remedy left two VMs on one `--shared` disk. The source's gateway cannot tell a VM that has left from one that waits for its request.

**Fix.** The destination [does not run](w15-incomplete-migration.md) and cannot be reset, so the source stays the only VM, and its requests are current. The remedy
says to resume the source, or to kill both. The destination also refuses an [idle mark](w21-paused-vm-saved-state.md) that a request has
followed. Without that rule, both ends would execute it.

**A wrong first fix.** With one mark for a stop and for an idle queue, that rule also refused a clean migration whose guest had run before the
destination's gateway returned. An independent test of the fix found that; `DestinationServesARequestThatPrecedesItsStart` shows it.

**Test.** `DestinationRefusesARequestThatFollowedTheIdleMark`, and that of W15. The reproduction script no longer applies, because it resets the destination.
