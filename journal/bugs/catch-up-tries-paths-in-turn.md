# Stalls in the black-box fault `partition_and_restart_server`

**Found by** the black-box checker, as stalls of 3.5 s. An independent review repeated them at `54fbec4`, on real processes
and in the simulator. They have two causes.

**Stalls of 2 to 4 s.** The survivor fails, so a returned server must merge from a spare, and the partition cuts their link. `PeerPool` tries
the direct path, a metadata server's relay and a gateway's tunnel in turn. Each silent path takes 1 s, and fails one catch-up. If the
spare must first replay from that server too, both directions search. A trace of the chosen paths in the simulator showed this for
stalls of 2.7 and 3.8 s, and the real logs have the same failed catch-ups, 1 s apart. The longest was 3.9 s, within both checkers' bounds.
The paths are now [tried in parallel](../parallel-routes.md); the test is `TunnelTest.MergeTriesSilentPathsInParallel`.

**A wait until the survivor returned.** The restarted server was the gateway's only relay to three others, and carried their tunnels.
For 0.1 s the leader counted all four as down, and the survivor acknowledged writes alone. It was then paused, so waiting was right.
The single copy is a known issue. The checker reports this wait as a violation of availability, because its samples miss so short a config.
