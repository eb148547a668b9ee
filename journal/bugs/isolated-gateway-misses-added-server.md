# A gateway without a leader misses an added server (open)

**Found by** simulator seed 50594 of a development build.

**Symptom.** A gateway and the last running server are cut from the leader. A new server registers. The gateway goes on acknowledging writes with one copy (P7).

**Cause.** The gateway keeps the leader's last [list of servers](../sole-copy-rule.md), which lacks the new address. It cannot tell this state from an outage of
every metadata server, in which it must continue (P8).

| option | result |
|---|---|
| Hold writes with one copy once the list is 2 s old | It closes the case, but breaks P8 for a disk on its last server, and for every cluster of one server. |
| The new server announces itself to its peers, which tell their gateways | Not built. It helps only if the new server reaches that side of the partition. |

**Test.** `SoleCopyTest.KnownBugIsolatedGatewayMissesAnAddedServer`.
