# The oldest peer is 0.5.0

Over 60 source files tested for feature level 1 or 2, so most replication rules had a second form that only an
upgrade ran, and that had known waits and one-copy writes.

| option | verdict |
|---|---|
| Raise the protocol version. | No: 0.5.0 would refuse it, so there would be no rolling upgrade. |
| Refuse old nodes only at the leader. | No: an old gateway also talks to storage servers directly. |
| Refuse a hello below level 2 on every channel. | Chosen. One check, with the upgrade step in its message. |

Stored data still has the earlier levels. The state machine keeps its tests of the level, because an old log must
replay to the same state. A leader that opens such a state proposes level 2 before any other command, without
waiting for absent nodes: no node that can connect is below it.

The simulator can still run a whole cluster with a lower maximum level. That creates devices without an
installation ID for the tests of `metadata recover`.

## Attachments of 0.3.0

Such an attachment has no identifier, so the client of a deleted disk of the same name has the same URI as the
rightful one. Holding back level 3 until it is renewed would have left that open for as long as the operator
waits. No rule can tell the two clients apart, so the gateway serves neither, and `status` names the remedy.
