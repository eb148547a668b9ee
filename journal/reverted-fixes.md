# Which ordinary seeds catch a reverted fix

The random loads of 0.6.0 missed these bugs, so the seeds gained [episodes](../docs/simulator.md#what-a-seed-draws) for their orders of faults. Each fix was then
switched off in a development build of 0.7.0, at feature level 4. Without that switch, the same seeds pass. A seed's schedule changes with the code, so only the rates last.

| bug | what was reverted | failing seeds | episode |
|---|---|---|---|
| [W33](bugs/w33-zeroing-shows-parent.md) | the whiteouts of a cut zeroing | 3 of 100 | clone outage |
| [W34](bugs/w34-fill-erases-trim.md) | the tombstones of a fill | 5 of 100 | clone outage |
| [W35](bugs/w35-fill-copies-abandoned-write.md) | the wait of a fill for abandoned blocks | 12 of 300 | clone outage |
| [W36](bugs/w36-overtaken-read-is-merged.md) | the test of `is_started`, but not the invariant that then fails | 8 of 100 | stalled parent |
| [W45](bugs/w45-return-drops-third-copy.md) | the choice of the moved slot, `WouldLoseHomes`, and the source of the copy count | 8 of 300, two of them among the first 100 | return to four servers |
| [W57](bugs/w57-resumed-flatten-has-one-copy.md) | `MaySkipFill` | 6 of 100 | resumed request |
| [W58](bugs/w58-repeated-zeroing-has-one-copy.md) | the rules of both the leader and the gateway | 9 of 300 | resumed request |

W33, W34, W36 and W57 were each reverted alone at `481439ac`. W35 and W58 were reverted together, and the failures were attributed by their disk. W45 was reverted alone at `3a6918aa`,
with its present episode; only the 28 seeds that have that episode were run.

- **W45** needs a ring of four servers, and a return before the copies end. Unequal drives or older ring templates give a new disk only three, so a tenth of the seeds start with four equal servers.
- **W36**, without the invariant too, failed 3 of 60 seeds that ran only the stalled parent: by a wrong read, or by an exception.
- **[W53](bugs/w53-clone-detach-erases-watermarks.md)** needs two threads and real host memory, which the simulator lacks. A black-box run with `--old-images` catches it:
  with `RemoveArray` freeing a record that is still in use, the checker reported 807 violations of durability. `test_detach_of_a_clone_on_another_thread_keeps_the_parents_witness` fails too.

## What did not work

| attempt | why it caught nothing |
|---|---|
| W35 without a read between the takeover and the overwrite | An abandoned write that nobody has contradicted is a valid content of the snapshot. |
| W45 as a rare episode at the end of a seed | Few seeds then have four servers, and their new disks often use three. It caught 0 of 300 seeds in one build, and 1 of 300 in another. |
| W58 with a trim that reaches only the survivor | The fix of W61 copies that trim. The episode also abandons a write on the absent replica. |

## Limits

A run with `PETAL_TEST_HANDOVERS` omits the stalled parent, because the checker [rejects](gateway-handover.md#an-overtaken-read) an overtaken read that a handover starts again.
For the same reason, that episode hands over only after those reads have ended.
