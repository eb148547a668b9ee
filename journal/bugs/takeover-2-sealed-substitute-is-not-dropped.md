# takeover-2: after a seal, a short outage re-mirrored the data of a server in maintenance

**Found by** an independent tester (a model) of takeovers.

**Symptom.** As [E16](e16-pause-in-maintenance-remirrors.md), but the second server crashes and restarts within 0.2 s. In 6 of 13 runs, the substitutes copied all shared segments. No data was wrong.

**Cause.** Those runs had a seal. As in [takeover-1](takeover-1-sealed-substitute-rejoins.md), it clears `is_new_replica`, so `DropUnneededSubstitute` did nothing.

**Fix.** That rule also recognizes a substitute by the index of its entry. It still needs two running `current` copies, neither with a damaged block.

**Cost.** A substitute that has been `current` is dropped too, if it is in a delta sync when the segment stops needing it.

**Test.** `SealedSubstituteTest.ShortOutageDuringAMaintenanceCopiesNoWholeSegment`, which was an expected failure. It restarts the gateway, which always causes a seal.
