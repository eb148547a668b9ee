# An isolated gateway had all healthy servers bypassed

Found by an independent test of tunnels. A gateway and one storage server were cut from all other nodes, but the server
still reached the metadata servers. It became the only member of its segments, and writes got one copy. When it failed too, the disk was
unavailable, although three healthy servers held every write.

- **Cause:** the gateway's reports now arrived through a tunnel, and the leader honoured each of them alone.
- **Fix:** `SilenceReports` remembers each gateway's reports. No `kUnreachable` exclusion starts while they cover two or more usable
  servers and leave fewer than two. Existing exclusions continue, because a rejoin could end a joint witness.
- **Cost:** such a gateway's writes wait until the partition ends or the disk moves. The leader cannot tell a tunnel from a direct
  connection, so this also holds for a gateway with a direct path, which used to write with one copy. Two-server clusters behave as before.
  Reports caused by overload can delay an exclusion by about 2 s.
- **Tests:** `GatewayWithOneServerTest.OtherServersTakeOverAfterItsLastServerFails` and
  `UnreachableServerTest.IsolatedGatewayCompletesNoWriteWithOneCopy`.
- **Small rings:** a gateway reports only the servers that it uses. With a small ring in a larger cluster, it has one spare after the other
  bypassed before the rule applies. No write gets one copy, but those bypasses are sealed, which left no witness if the gateway and its
  server then failed. The fix of [2.4](2.4-spare-without-owner-contact.md) ended that: `ManyUnreachableServersTest.LastOfSuccessiveUnreachableSparesIsAWitness`.
