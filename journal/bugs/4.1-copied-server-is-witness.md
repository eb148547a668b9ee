# 4.1: a copy of a storage server counted as a witness

Found in unreleased work, and reproduced in the simulator.

## How it showed

A server was paused, and its peer and the gateway died. A copy of it started at another address, without the writes
since the last heartbeat. It became current, and those writes were lost although the peer returned.

## Cause

A copy that is as new as the last recorded commit counter looks like a move.

## Fix

The state records when a store changed its address. For states from before that, it is a witness only once the whole
write set has reported. The owner is still one.

A copy of the only member of a write set remains indistinguishable from a move off a dead machine. A copy also still
takes over the name until it is stopped.

An independent test found that a change of `threads` counted as a move. A port within the range of the server's
threads no longer does; `CommandsTest.StoreThatChangesOnlyItsThreadHasNotMoved` shows it.

## Why the rest stays open

Take two histories of a segment with one member. In the first, its machine loses power with the gateway, and its drive moves to another. In the
second, the drive is copied, the original acknowledges a write before the next heartbeat, and then it pauses while the gateway is lost. Every reachable
node has the same bits in both. P4 requires the first to serve, so the second serves too. Waiting would make each such move need
`disk recover`, with nothing left that could ever confirm it. `KnownBugCopyOfTheOnlyMemberLacksItsLastWrites` shows the case.

With two members the same two histories exist, but the peer can confirm the move, so the segment waits for it
(`KnownBugMovedServerWaitsForADeadPeerAfterAPowerLoss`). Serving there would undo this fix.

## Cost

A field in the store record, at feature level 2. A segment waits if one replica has moved while the other and the owner
are lost.

## Tests

`DuplicateServerTest.CopyWithoutTheLastWritesIsNoWitness`.

**Closed in 0.6.0.** See [the decision](../old-device-images.md).
