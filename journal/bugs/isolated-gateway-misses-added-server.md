# A gateway without a leader missed an added server

**Found by** simulator seed 50594 of a development build, and seed 1352 at `22dfc08e`.

**Symptom.** A gateway and the last running server are cut from the leader. A new server registers. The gateway goes on acknowledging writes with one copy (P7).

**Cause.** The gateway keeps the leader's last [list of servers](../sole-copy-rule.md), which lacks the new address. It cannot tell this state from an outage of
every metadata server, in which it must continue (P8).

| option | result |
|---|---|
| Hold writes with one copy once the list is 2 s old | It breaks P8 for a disk on its last server, and for every cluster of one server. |
| The leader refuses the new server while an owner is unreachable | Those writes get no second copy from that, and lost servers could not be replaced. |
| A new server announces itself once, to all others | The handshakes are quadratic, and a restart or a partition at that time loses the announcement. |
| The leader names the possible last servers, and the others keep announcing themselves there | Chosen. |

**Fix.** With each answer to a registration or a heartbeat, the leader names the servers that hold the only current replica of an owned segment. It does so if it
reaches neither that server nor the owner, and for 5 s after any list that admitted one copy. A storage server that gets such a list keeps it on a device, and announces its address four times a second,
there and to the metadata servers. Those pass it on to the nodes that ask them for a path to the leader. The gateway watches the address like those of its list: it holds its writes, gets a
tunnel through the new server, and continues with two copies. A gateway that gets the list connects to the last servers, and so can carry their tunnels.
At most 32 nodes of each role get the list at a time, in turns of 4 s, and it has up to 32 addresses.

The first version announced only to the last server. A review showed that a metadata server without a leader, or another gateway, can be the only node on both sides.

## What the gateway cannot know

A gateway listens for no other node, so it receives messages only from the addresses that it knows. A storage server is configured with the metadata addresses alone.
Compare each case with the run in which no server is added, and the metadata servers are down from the start of the partition. P8 requires the gateway to acknowledge in that run.

1. **The new server has not registered,** as in seed 1352, where the only metadata server was paused. It has no address but those of the metadata servers, so the gateway and its server
   receive the same messages in both runs. It is no member of the cluster either, and could take no write.
2. **No path of running nodes leads from the new server to the gateway, apart from their direct link.** Again every node on the gateway's side receives the same messages in both runs.
   A working link between the new server and the gateway's host carries nothing, because only the gateway could open a connection on it, and it lacks the address.

So the gateway acts the same in both runs. The simulator's checker exempts these two cases and no other.

## Longer chains

At first an announcement passed only a metadata server, the last server, or both in that order. A chain such as a metadata server, a second gateway and the last server carried nothing.

**Rule.** Every node repeats the announcements that it knows on its connections (`AnnouncementForwarder`): those to and between metadata servers, between gateways and storage servers,
and between announcers and last servers. It opens none for this. The short-lived connections for repair and probes are not used.

- **Bounded.** Every 250 ms, a node sends up to 8 entries on each of up to 16 connections, which it takes in turns. With more connections, it sends [16 entries in all](election-storm.md). A hop therefore takes longer on a node with more connections or entries.
  A node keeps 256 entries, each for 5 s, and a new one evicts the oldest.
- **Idle in a healthy cluster.** Plain flooding would never end, because neighbors renew each other's entries. So an entry that the leader may lack travels as a call, which every node accepts.
  A node without a leader calls all neighbors, and a node with one calls only the leader. All else is a notification, which a node with a leader accepts only from that leader.
  Once all nodes have a leader and no server announces itself, no cycle is left: the entries expire and the timers stop. While any connected node lacks a leader, existing entries keep circulating.
- **No new authority.** A gateway can supply a forwarded address, so a storage server does not treat it as verified for probes.

A hop count would also end the flood, but limits the length of a chain and needs a new field. The answers to `find_leader` and `find_path` still carry the announcements, so the short paths do not wait for a turn.

**Tests.** `SoleCopyTest`, from `IsolatedGatewayUsesAnAddedServerThatItReaches` on.
