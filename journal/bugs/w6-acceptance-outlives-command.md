# W6: a failed `disk recover` erased data later

**Found by.** An independent test of the operators' commands.

**Symptom.** `disk recover` exited with 1, the lost servers returned intact, and their segments were zeroed.
An old `recovery_generation` had the same effect: under a later leader, adding
servers zeroed the missing segments.

**Cause.** The acceptance was a field of the global state that nothing cleared. `Sealer::ChooseConfig` also
refreshed its facts after the lease wait, but not its evidence, so a server that returned during the wait
became an empty home.

**Fix.** The acceptance lives in the leader's memory, and expires 250 ms after the command's last poll.
`recovery_generation` no longer permits anything. A recovered config needs a report from every replica that is
not down, from its present boot. The leader fails a recovery that makes no progress for 15 s plus two leases,
so the command needs no default timeout of its own.

**Cost.** A change of leader fails the command, which must be run again. The leader can go on for under a
second after the command is killed.

A leader of an earlier release still acts on `recovery_generation`. A second test lost data in that
way, after a refused command in the middle of an upgrade. So the command is refused until every metadata server is
upgraded or replaced; `RecoveryDuringUpgradeTest` shows it.

**Tests.** `LossAcceptanceTest.ServersThatReturnAfterAFailedCommandKeepTheirData` and
`FailedCommandErasesNothingWhenServersJoinUnderALaterLeader`.
