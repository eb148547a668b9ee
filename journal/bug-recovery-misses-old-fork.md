# A recovery overlooked a fork before the recorded terms

Found by an independent tester (a model) of the fix for W26.

## How it showed

The storage servers ran 0.4.0, and the original history had continued past the last epoch of the restored one. The
recovery exited with 0, and up to 576 of 1,024 blocks had old data.

## Cause

Histories whose known terms did not overlap were taken for one.

## Fix

The disk records are compared too. One history never lowers a generation or head layer, changes a slot count, gives a
generation two owners, or withholds a new generation from a store that it updates. A fork is still missed if the terms
do not overlap, no state contradicts a store, and the history with the higher epoch also has the higher generation.

## Cost

None.

## Tests

`MetadataForkTest.RecoveryFindsAForkWhoseRecordedTermsDoNotOverlap`.

The tester's script passes with storage servers of 0.4.0. Its variant with many leader changes no longer applies, because the
restarted gateway refuses the restored history. Without the gateway's file `last-update`, the recovery names both histories and refuses.
