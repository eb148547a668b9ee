# W16: the gateway wrote behind the used ring

**Found by** an independent test of vhost-user.

**Symptom.** With `queue-size=256`, SeaBIOS never booted. No fault was needed.

**Cause.** `Virtqueue::SetEventIndex` wrote `avail_event` although the driver had not negotiated
`VIRTIO_RING_F_EVENT_IDX`. SeaBIOS keeps a variable there. The mark of a clean stop was in the same field.

**Fix.** Without that feature the field is never written, and the stop mark is `VRING_USED_F_NO_NOTIFY`, which the
specification leaves to the device. The old mark is still read, so a VM that was saved under 0.4.0 loads.

The same mistake was in the stop itself. A kernel that kexec starts resets the device after it has reused the rings'
memory, and the gateway then parsed that memory and wrote its mark there. A queue whose used index differs from the
gateway's own now takes no request and gets no mark.

**Cost.** A guest whose driver lacks the feature cannot migrate from 0.5.0 to a gateway of 0.4.0. Linux has it.

**Tests.** `test_bios_boots_from_a_queue_of_256_entries`; `WithoutEventIndexNothingIsWrittenBehindTheUsedRing`,
`AcceptsTheStopMarkOfRelease04WithoutEventIndex` and `StopWritesNothingToRingsWhoseMemoryTheGuestHasReused`.
