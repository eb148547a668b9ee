# E20: a recovery restored an ended maintenance

**Found by** an independent tester (a model) of restores.

**Symptom.** A server that died after the recovery was not re-mirrored for up to 168 h.

**Cause.** The recovery kept the maintenance of its outdated backup.

**Fix.** It ends every maintenance with a warning, as it cancels drains. `RecoveredFieldsTest` now lists the source of every field of the global state, and fails for a new one.

**Cost.** A maintenance that is still needed must be started again.

**Test.** `test_maintenance_ends` in `test_recovered_servers.py`.
