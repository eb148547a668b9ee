# Spares copied everything despite the re-mirroring hold, and without space

**Found by** an independent test of a fix for [H8](h8-abandoned-write.md).

**Symptom.** With a rack down, every spare without a cover started a full copy after 60 s or at a takeover, and the devices filled (R3).

**Cause.** `AdjustSpare` checked neither the hold nor the space. The takeover's check of the space always passed, because it accepts a store with a
reservation, and a spare gets one even if it does not fit.

**Fix.** Both need `may_copy_to_spare`: no server of the config is held, and all reservations of the spare's device fit. A new leader assumes a hold until it
knows every store. Re-mirroring for an owner that cannot reach a home checks the space too.

**Cost.** Such a segment depends on its survivor for longer.

**Tests.** `HeldSpareTest`, `FullThirdServerTest.SpareCopiesOnlyIfItsReservationsFit`.
