# E4: repair stopped while both gateways of a shared disk were active

**Found by** an independent test of replication.

**Symptom.** A returned server stayed `syncing` for as long as two gateways took turns. On real processes, ten segments
were still degraded after 125 s.

**Cause.** Each change of owner starts a generation, and `Replica::ApplyView` then cancelled the sync. If a fetch took
longer than a generation lasted, none was installed.

**Fix.** A sync lasts as long as the replica's run. A batch is installed if the source's last write is on that run, in whatever generation, so it holds no
abandoned write. A source also lists the missed blocks for a replica that has yet to enter its generation.

**Cost.** One scan of the change log for each batch of another generation.

**Test.** `SharedDiskRepairTest.RepairEndsWhileTwoGatewaysWrite`.
