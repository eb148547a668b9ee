# The simulator's checker rejected a clone's content, and excused any read at an unlink

**Found by** seed 8205849 at `2dae4c4d`, and by an independent reviewer (a model) of the tests.

**Symptom.** A clone began with a block that a permitted order of its parent's writes gives, and the checker reported a violation. In the other direction, a flatten of any disk let a later write overtake a pending read of every disk.

**Cause.** `FindLinearizabilityViolation` stopped after the search without overtaking if that succeeded, so a snapshot's possible contents lacked those of the other orders. The exemption at an unlink used one counter for the whole cluster.

**Fix.** A block that a clone inherits is always searched with overtaking, whose conditions are unchanged. The exemption needs a flatten of the read's own disk or of an ancestor.

**Cost.** None to the product.

**Tests.** `OvertakenParentTest` and `UnlinkOvertakingTest`; one case of each fails without the fix. The seed runs another schedule today.
