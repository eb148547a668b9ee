# takeover-2: after a seal, a short outage re-mirrors the data of a server in maintenance (open)

**Found by** an independent tester (a model) of takeovers.

**Symptom.** As [E16](e16-pause-in-maintenance-remirrors.md), but the second server crashes and restarts within 0.2 s. In 6 of 13 runs, the substitutes copied all shared segments. No data is wrong.

**Cause.** Those runs had a seal. As in [takeover-1](takeover-1-sealed-substitute-rejoins.md), it clears `is_new_replica`, so `DropUnneededSubstitute` does nothing.

**Tried.** Nothing yet. One fix would cover both.

**Test.** The expected failure `SealedSubstituteBugTest.KnownBugShortOutageDuringAMaintenanceCopiesWholeSegments`. It restarts the gateway, which always causes a seal.
