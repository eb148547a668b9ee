# A gateway without a leader misses an added server

**Found by** simulator seed 50594 of a development build.

**Symptom.** A gateway and the last running server are cut from the leader. A new server registers. The gateway goes on acknowledging writes with one copy (P7).

**Cause.** The gateway keeps the leader's last [list of servers](../sole-copy-rule.md), which lacks the new address. It cannot tell this state from an outage of
every metadata server, in which it must continue (P8).

| option | result |
|---|---|
| Hold writes with one copy once the list is 2 s old | It closes the case, but breaks P8 for a disk on its last server, and for every cluster of one server. |
| The new server announces itself to its peers, which tell their gateways | Not built. It helps only if the new server reaches that side of the partition, so it narrows the case and leaves it. |
| The leader refuses the new server while an owner is unreachable | Those writes get no second copy from that, and lost servers could not be replaced. |

**No rule closes it.** Take two runs. In one, every metadata server is down and no server is added, so P8 requires the gateway to
acknowledge. In the other, the partition above happens. The gateway and its server receive the same messages in both, so they act
the same in both, and nothing on the leader's side can stop them. It is therefore a limit of the fault model. The proof does not cover a server
that could reach the gateway or its server, as in seed 1352 at `22dfc08e`. That case is an open defect.

**Test.** `SoleCopyTest.IsolatedGatewayServesAndUsesAnAddedServerAfterThePartition`.
