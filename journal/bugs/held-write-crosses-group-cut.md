# A group snapshot contained writes that were acknowledged after an omitted one

**Found by** simulator seed 506521 at `4e21675e`.

**Symptom.** An owner held finished writes behind a slow one during a group cut. It was cut from the leader while that cut was aborted and
started again, so its next view began the second cut at once. The held writes were then part of the snapshot, but stayed held until all owners
had reported. Another disk's omitted write was acknowledged 20 µs before them. No write of the snapshot depended on an omitted one, but no
instant satisfied P5.

**Fix.** A group cut holds only the writes of the head layer. `RepeatedGroupCutTest` fails without that.

**A failure of the same run that was not a defect.** In seed 504850, a write overtook a clone's read that had waited 1 s for a segment of the
parent, as `Disk` allows. A flatten then ended, and the read was repeated on the clone and returned that write. The checker knew only the
request's own segments. It now accepts this order if a read was repeated at an unlink while the request was pending.
