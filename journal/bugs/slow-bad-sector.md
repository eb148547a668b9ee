# One slow bad sector kept its device offline while the peer was away

**Found by** an independent test of the operators' tools and devices.

**Symptom.** One server was stopped, and one sector of its peer failed after 7 s. Undamaged disks on that device waited 7 to 41 s,
again and again, and re-mirroring hardly advanced.

**Cause.** The waiting read, the healer and repair each read the sector again at once, and every read exceeded `device_timeout`.
An overwrite did not end it, because one device read also covers the freed blocks within an extent.

**Fix.** `SlowReadErrors` remembers the locations of a read that failed after 250 ms or more, and the reader takes them one by one.
One that fails alone counts as unreadable for 3 s, after a second error for 20 times that duration, and then for doubling intervals of up to an hour.
It is reported as a read error, so no replica is dropped on that evidence.

**Cost.** Finding the sector still takes two slow reads, and each retry stalls the device once more. A sector that becomes readable
again is noticed only at the next retry. The list is lost at a restart.

**Tests.** `SlowBadSectorTest`.
