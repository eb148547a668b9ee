# W47: a conversion to two copies deleted a running replica beside a dead home

**Found by** an independent tester (a model) of three-copy disks.

**Symptom.** A server of an idle, attached disk loses power, and is listed as down. `disk set --copies 2` then leaves segments with one running copy.

**Cause.** A silent server that no gateway has reported may still serve its gateways, so its replicas stay `current`.
`DropSurplusReplicas` and `ValidateConfigTransition` counted them as copies. The source of a drain or of any other move was dropped in the same way.

**Fix.** Both count with `CountRunningCopies`: distinct servers that the leader knows to be up, in the incarnation that the config names.
The validation now also covers the drop of an `offline` replica.

**Cost.** A move or a conversion beside a server that the leader does not reach ends only once that server has returned or been re-mirrored.

**Tests.** `CopyCountTest.ConversionKeepsTheThirdReplicaBesideADeadHome`, `ThreeCopyRulesTest.ConversionToTwoCopiesWaitsForASilentHome` and
`ThreeCopyRulesTest.SourceOfAMoveStaysBesideASilentHome`.
