# A recovery overlooked a fork before the recorded terms

Found by an independent test of the fix for W26.

## How it showed

The storage servers ran 0.4.0, and the original history had continued past the last epoch of the restored one. The
recovery exited with 0, and up to 576 of 1,024 blocks had old data.

## Cause

Histories whose known terms did not overlap were taken for one.

## Fix

The disk records are compared too. One history never lowers a generation or head layer, changes a slot count, gives a
generation two owners, or withholds a new generation from a store that it updates. That still missed a fork
whose history with the higher epoch also had the higher generation. So each store now keeps all 4,096 terms of the global
state, with their epoch ranges, in its removal table. Two stores compare the 16 terms before the end of the shorter history.

A fork cannot be recognized if the stores of the longer history last ran under 0.4.0, and no state or backup of that history
covers the fork. Each store then has one term, and they are identical to those of one history in which a server was down.
The command now refuses without `--accept-data-loss` if such a store would overwrite a replica that lacks its acknowledged writes, and no term
links the two. With the option, it names them. That also refuses the innocent case of a server that missed writes and a change of leader.

## Cost

25 bytes for each term, on each device and in a server's first map update.

## Tests

`MetadataForkTest.RecoveryFindsAForkWhoseRecordedTermsDoNotOverlap` and `RecoveryFindsAnOldForkThatNoDiskRecordReveals`.
`ForkResolverTest.PossibleForkAmongStoresOfAnEarlierReleaseIsNamedWithoutAState` and
`test_devices_of_0_3_0_without_a_common_term_need_accepted_data_loss` show the refusal.
A fork among such stores at equal versions was missed [until 0.6.0](../recovery-without-guesses.md).

The reproduction script passes with storage servers of 0.4.0. Its variant with many leader changes no longer applies, because the
restarted gateway refuses the restored history. Without the gateway's file `last-update`, the recovery names both histories and refuses.
