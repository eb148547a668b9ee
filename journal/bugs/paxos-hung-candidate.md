# A member with hung storage prevented every election

Found by an independent test of the core.

## How it showed

One follower's `fsync` blocked. After it had once been a candidate, the healthy majority elected no leader.

## Cause

It could not win without its own commit, but each of its requests restarted the others' timeouts, so it was always the
next candidate.

## Fix

A member starts no pre-vote while a commit has lasted an election timeout. `status` reports such a member as
[not voting](full-metadata-server-looks-healthy.md).

## Cost

It can delay one election by one timeout.

## Tests

`HungStorageTest`.
