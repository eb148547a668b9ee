# Refused confirmations kept a slow store at its pending limit

**Found by** simulator seed 880013 at `93ec5f67`.

**Symptom.** One of two servers has a slow drive, and a disk is created while that store is at its `max_pending_bytes`. Neither the command nor any write gets an answer for 30 s.

**Cause.** The store refused the command's confirmation and the backup, and the leader repeated both every 45 ms. Each refused request still logged a record: the store's properties, or the deletion of its former backup.
During one slow commit, those records reached the limit again. That needs the simulator's limit of 16 KiB; with the 64 MiB of a real server, only the early deletion of the backup could occur.

**Fix.** A refusal at the limit logs nothing. The properties are saved only with a confirmation that can succeed, and a chunk is refused before the former backup is deleted.

**Test.** `RefusedConfirmationTest`. The fix changes that seed's schedule, so each half of it was also enabled only during the stall, and each ended it.
