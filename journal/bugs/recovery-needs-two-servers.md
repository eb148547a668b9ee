# Without a backup, a recovery needed two storage servers

**Found by** an independent test of the operators' tools.

**Symptom.** With one server left and no backup, `metadata recover --accept-data-loss` asked for a second server, and adding one changed
nothing. No command could reach the intact data.

**Cause.** A ring needs two servers. The state had only the surveyed one, and the survey omits blank devices.

**Fix.** The recovery adds a server `lost-N` with one expelled device, as a backup would have had. Its slots move when a server joins.

**Cost.** The operator removes that server afterwards.

**Test.** `RecoveredStateOfTwoServersTest.OneServerSufficesWithoutABackup`.
