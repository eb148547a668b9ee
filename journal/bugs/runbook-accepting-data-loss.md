# Two steps of "Accepting data loss" failed as written

**Found by.** An independent test of the runbook.

**Symptom.** `disk detach` exited with 1 for a dead gateway, although it detached. With one server left, `disk recover`
needed another one.

**Cause.** The runbook omitted both conditions. Neither command can succeed there. A silent gateway may be cut off
together with the missing servers and still write, and success of `disk detach` promises that it cannot. A ring needs
two servers.

**Fix.** The runbook has both steps. The error of `disk detach` now says that the attachment is removed, and names `disk
recover` as the next step.

**Cost.** None.

**Tests.** `test_data_loss_is_accepted_with_a_dead_gateway_and_one_server_left`.
