# E21: a recovery reverted a server's rack

**Found by** an independent tester (a model) of restores.

**Symptom.** Both copies of some segments returned to one rack, and `severity` was `none`.

**Cause.** The recovery kept the rack of its outdated backup, and a running server registers no new boot that would correct it.

**Fix.** It takes the rack from the server's registration. It costs nothing.

**Test.** `test_rack_is_that_of_the_running_server` in `test_recovered_servers.py`.
