# KM7: a gateway whose clock lagged read old data

**Found by** an audit (a model) of the documented limits.

**Symptom.** A gateway is partitioned with one replica, and its clock omits a suspension or runs slowly. After a takeover it still holds a read lease, and reads old data.

**Cause.** The lease ended only by the gateway's own clock.

**Fix.** A server reports its clock ahead of a read. The gateway bounds the offset from above with the send time of a request, and from below with the arrival of the report, so a delay never looks like a lag.
When the bounds contradict each other by 100 ms, it voids its leases, and repeats the reads in flight. It keeps serving as long as it can renew them.

**Rejected.** Refusing a read that follows a pause of one lease period at the server. A slow gateway makes no pause, and a suspension of 0.3 s suffices if the other member's grant is older.

**Clones.** The gateway reads a clone's block directly from the parent if it knows that the clone lacks it, and that decision precedes any report. It now repeats the read if the
clone's lease was voided before the parent's reply. Such a read also shares no parent request that is already in flight, since that reply may precede the suspension. It asks the clone's replica
first instead, and can then share it. Waiting for the next request had made `BootStormTest` four times as slow, and failed its latency bound.

**What remains.** A lag is missed if the server's clock shares it, or if it precedes the first report of that server. A handover [keeps the reports](witness-9a-handover-discards-clock-bounds.md).

**Cost.** Up to 10 small messages a second on a connection with reads. Direct reads of one parent block by several clones take one more round trip, to the clone's replica.

**Tests.** `ClockLagTest` and `CloneClockLagTest`.
