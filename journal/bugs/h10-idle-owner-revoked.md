# H10: an idle gateway without a metadata path lost its disk

**Found by** two independent tests, of replication and of recorded histories.

**Symptom.** A gateway was cut from the metadata servers, and its disk had been idle for 60 s. A storage server joined or
restarted. The leader revoked the owner, and all later requests waited until the partition ended.

**Cause.** Such a gateway learns of new views only from the replies of storage servers, and an idle disk sent nothing. The
new replica waited for the owner, and reported a stall.

**Fix.** While the leader has been silent for two heartbeat intervals, a gateway renews the leases of idle disks too.

**Cost.** During a metadata outage, an idle disk sends each replica one renewal per second.

**Test.** `IsolatedGatewayTest.IdleDiskOutlastsTheRestartOfAServerWithoutTheLeader`.
