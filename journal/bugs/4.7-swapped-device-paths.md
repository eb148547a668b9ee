# 4.7: devices that swapped their paths were reported as replaced

**Found by.** A review of the limits.

**Symptom.** After a restart with swapped paths, `petal events` said that a device was replaced. That device was also
expelled for a moment.

**Cause.** The first of the two to register replaced the store that had its new label.

**Fix.** At feature level 2, a known store with a new label replaces nothing. If the other one is really gone, it is
down like any missing device, and `server remove --device` selects it by its earlier registration.

**Cost.** A field in the registration command, so that earlier logs replay unchanged.

**Tests.** `test_devices_that_swap_their_paths_replace_nothing`.

**Second fix.** A blank device at the path of a moved one still replaced it. An independent test also found that a dead drive stayed
`device_down` if a healthy one took its path, with a remedy that named the healthy one. A registration now lists the stores of all
threads. A store replaces each one with its label that the list lacks. A thread with only blank devices therefore waits until the others are identified.

The registration also names the address of the first thread. The number of a server's stores had served to tell a change of
thread from a move, which failed after a device's removal. That part has no test.

**Test.** `test_blank_device_at_the_path_of_a_moved_one_replaces_nothing`.

**Regression.** A test of the second fix found that a drive which was absent at one boot lost its reported conflict, because its
renumbered sibling replaced it. Only a new store replaces one with a conflict: `RenumberedStoreDoesNotReplaceOneWithAConflict`.
