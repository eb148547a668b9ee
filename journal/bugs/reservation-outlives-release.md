# A finished write stayed reserved for 10 s after a change of owner

**Found by** an independent test of the clients.

**Symptom.** A gateway finished a large write while another asked for the shared disk. For 10 s, writes that fit got `ENOSPC`.

**Cause.** A gateway reports the end of a reservation 2 ms later, and only for segments that it owns. It had released the disk by then.

**Fix.** It reports ended reservations before it stops being the owner.

**Cost.** One message per member of the affected segments. The reservation of a deposed owner still lasts for up to 10 s, because
servers refuse its requests.

**Test.** `RefusedWriteTest.ReservationEndsBeforeTheDiskIsReleased`.
