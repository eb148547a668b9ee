# E22: after a recovery, a restart without a path did not remove that device

**Found by** an independent tester (a model) of restores.

**Symptom.** The device's segments kept one copy for 2 to 10 minutes.

**Cause.** The recovery cleared `first_thread_address`, by which the leader recognizes the devices of a restarted process.

**Fix.** From feature level 2 it takes that address from the server's registration. It costs nothing.

**Test.** `test_restart_without_a_path_removes_the_device` in `test_recovered_servers.py`.
