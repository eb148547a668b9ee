# A Spin model of the replication protocol

## Problem

The rules for seals, takeovers, repair and leases depend on each other, and their failures need
long, specific interleavings. The first draft of the design had been modelled; the implemented
protocol, with consecutive versions and reported positions, had not.

## What modelling found

Reading the code in order to model it showed three defects. Each is now a switch in the model, and
Spin reproduces it when the rule is removed:

| rule | defect |
|---|---|
| `lease_ends_at_owner_seal` | A sealed owner kept reading from a replica that nobody had sealed. |
| `lease_only_for_new_member` | An owner granted itself the lease of a member that was already a witness. |
| `reset_before_rewind` | After an interrupted merge, a replica moved its position back and kept later data. |

The fix of the second was believed to be complete, and was not. Spin found a 28-step trace, after
2.4 million states, in which a self-granted lease is carried into the next view, where a sealed
change has made that member current (`carry_only_confirmed_lease`).

## Options tried

| choice | result |
|---|---|
| Bounds and switches as preprocessor flags | 22 s of `gcc -O1` for each search, against 0.3 s for the first search itself. Dropped. |
| Bounds and switches from the environment | One compilation of about 21 s for all 37 searches. Kept. |
| One large configuration | One block, one write and four arbitrary changes already take 8.4 million states and 96 s. |
| Several configurations that fix which stores the leader reaches | At most 1.6 million states each. Kept. |
| `-O2` with hash compaction | 63 s to compile. Used once, for 15 larger searches of 2.6 to 15.9 million states, none with a violation. |

## Wrong guesses

- Two writes seemed enough to exercise a merge. With two, tail replay closes the difference
  first, so the `merge` configuration has three, and the switch `merge_copy` shows that a merge runs.
- Making a lagging replica current at a takeover violated nothing: the replica does not enter the
  new generation and refuses requests. `exact_agreement` therefore removes both checks.
- `reset_before_rewind` showed no violation with one block and one failure. It needs two writes in
  flight, a failed replay and then a failed merge.
