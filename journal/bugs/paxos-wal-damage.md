# A damaged WAL frame dropped acknowledged Paxos commits

Found by an independent test of the core.

## How it showed

One bit flipped in `paxos-log.db-wal`. The member started without an error, helped to elect a leader that lacked a
bypass, and old data was served.

## Cause

SQLite takes the first invalid frame for the end of the log.

## Fix

The database counts its commits, and the count is also written to a separate file before a commit is acknowledged. A
scan of the WAL would miss damage to the last commit, and a rollback journal needs more flushes.

## Cost

A second flush for each Paxos commit, and two small files. Earlier releases ignore them and the new table.

## Tests

`SqliteStorageTest.DetectsACommitThatADamagedWalFrameRemoves`.
