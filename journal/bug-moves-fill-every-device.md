# Unfinished moves fill every device, and a removal never ends (open)

**Found by** simulator seed 44053878 at ed71a36.

**Symptom.** One of four servers of a full cluster was lost and expelled. The only metadata server restarted 10 ms after the evacuation had begun.
All segments regained two current replicas, and the lost server held none, but `server remove` had no answer after 900 s.

**Cause.** Eleven moves among the three remaining servers had started, and each stopped at a full target. Every device waits for another to
finish, and nothing cancels a move. By inference, the lost server keeps a slot that fits nowhere. It is not established why so many moves were
admitted, nor whether the change of leader is needed.

**Not tried.** Dropping a `syncing` replica on a full device beside two current ones would free the space. It needs a rule that keeps the same
moves from starting again, and a large simulator run.

**Test.** None, because the seed depends on its schedule.
