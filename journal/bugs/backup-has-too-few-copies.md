# A metadata backup kept too few copies

Suspected in an independent test of the operator's commands, and reproduced in the simulator.

## How it showed

A backup that reached one server was not repeated for 10 minutes after the others had returned.

## Cause

Any number of copies counted as success. A full device also deleted its old backup before it refused the new one.

## Fix

The backup is repeated while more servers are connected than have a copy, up to three. A full device refuses first.

## Cost

With full devices, a backup is attempted every 10 s.

## Tests

`RecoveredStateTest.BackupWithTooFewCopiesIsRepeatedWhenAServerReturns`. The order of deletion and refusal has no test.
