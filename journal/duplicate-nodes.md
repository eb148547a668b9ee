# Two processes under one name

## Problem

The latest process to register won. A stale copy of a running storage server, started at another address,
took over its stores, and the original's boot was then refused for good. A copied gateway did the same. Yet a
restart and a move to another machine send the same registration, and must stay fast.

## Options

The rejected ones were judged on paper.

| option | result |
|---|---|
| Refuse a newcomer while the store is not marked down | A waiting copy retries every 200 to 400 ms, so it wins the original's next restart, and the original is then the one refused. 0.3.0 did this for empty devices. |
| Bind a name to a machine identifier | A cloned machine has the same one, and a legitimate move does not. |
| A refused copy exits | systemd starts it again a second later, as a fresh newcomer. |
| A refused copy never tries again | If the copy registered first, the original stays locked out after the copy is stopped. |
| The original always takes its name back | The copy may by then hold the only current replica. |
| Ask the registered process, and make a doubtful newcomer wait | Chosen; `duplicate_guard.h` has the table. |

The refused process remembers its refusal, not the leader, because a partition can take away the leader and
the original together. Without a session the leader asks with a store test and not with a ping: after a change
of `threads`, the newcomer's own other thread answers a ping at the old address.

A restart after an exit pays nothing: its session is closed, or its lock file proves the exit. A move from a
silent machine waits 1 s for the answer, which for a gateway falls within the 3 s wait for the read lease.

## What cannot be told apart

A copy that first starts while its original is paused or stopped looks like a move, unless its data is
outdated. It takes over. So that this is no lock-out, the displaced process is admitted again 10 s after the
copy stops, as a rolled-back store. That changes the state machine, and so needs feature level 1.

## Wrong guesses

- The first readmission of a gateway failed on a second check, that no gateway's history holds the instance.
- A test killed the leader at the instant of the refusal. The copy never heard it, had exact data, and took over.
