# H17 (2.3): a restarted server that reached only the gateway served nothing

Known since the planned bypass was built. An independent test of replication showed it on real processes:
one replica's server is killed, the other is cut from the metadata servers and restarted, and reads wait until the partition ends.

## Cause

A store serves only after it has registered, because only the leader can tell whether it was rolled back. The disk's owner
relayed single signed calls of the leader, but a restarted server has no signing key. H15, H16, 2.2, 4.2 and one seed of 2.1
have the same cause: each is one more exchange that had no relay.

## Options

| option | outcome |
|---|---|
| Relay registrations and heartbeats as signed calls too | Not built. The key itself arrives in a map update. |
| Let a gateway relay a channel, as servers do | Rejected. Such a relay ends TLS, and a gateway is not trusted. |
| Serve before registering | Rejected. An old image would answer wrongly. |
| **Forward bytes, and run TLS from end to end** | Chosen. The leader accepts an ordinary connection, so no rule of safety changes. |

## Fix

A node that does not hear the leader asks its peers for a tunnel (`TunnelSet`, `LeaderLink::WatchPath`). The tunnel shares the channel
that carries I/O, because a server cannot connect to a gateway. Its own window of 256 KiB keeps it from pausing that channel.
A node opens one only after a peer's heartbeat was answered while its own was not, so a paused or dead leader gets no handshakes.
The design and most of the code come from earlier work that was never merged. It had recorded these wrong guesses:

- An accepted TCP connection seemed to prove a path. A path with a wrong MTU accepts and then drops, so only the first silent handshake counts.
- "Has received a byte since the request" holds for every new connection on a real clock, whose creation counts as a byte.
- The servers of a gateway's own disks seemed enough to ask. A thread without a disk has none, so the leader names 16 servers.

That work removed the owner's relays. They stay here: peers of 0.4.0 carry no tunnel, and the relays cover the first second of a partition.

## Cost

- Protocol: one frame type, the request `FindPath` and a sample of servers in the answer to a heartbeat. The first two go only to peers of feature level 2.
- A gateway writes the file `storage-addresses` in its runtime directory, and pings the servers of stuck or single-member segments four times a second.

## After a reboot

The file was first kept in `runtime_directory`, which a reboot empties. It is now in `state_directory`, which the unit creates under
`/var/lib`. `test_gateway_that_restarts_behind_a_partition_serves[True]` empties the runtime directory.

## Tests

`TunnelTest.SurvivorThatRestartsBehindThePartitionServes` and the rest of `tunnel_test.cc`, `tunnel_set_test.cc`, and `test_tunnels.py`.
The seeded episode "failure beside a metadata partition" now also restarts the server, and cuts it from its peers or a gateway from the leader.
