# A leader with hung storage kept leading

Suspected in an independent test of the core, and reproduced in a unit test.

## How it showed

The leader's storage hung, and its link to one follower was cut. Nothing was committed, although the two followers were
a healthy majority.

## Cause

Heartbeats need no commit, so the leader kept its quorum.

## Fix

It steps down once a proposal that another member has accepted has waited six election timeouts, and its own commit is
as old.

## Cost

None.

## Tests

`HungStorageTest.LeaderWhoseCommitHangsYieldsToAHealthyMajority`.
