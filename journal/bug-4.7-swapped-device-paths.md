# 4.7: devices that swapped their paths were reported as replaced

**Found by.** A reviewer (a model) of the limits.

**Symptom.** After a restart with swapped paths, `petal events` said that a device was replaced. That device was also
expelled for a moment.

**Cause.** The first of the two to register replaced the store that had its new label.

**Fix.** At feature level 2, a known store with a new label replaces nothing. If the other one is really gone, it is
down like any missing device, and `server remove --device` selects it by its earlier registration.

**Cost.** A field in the registration command, so that earlier logs replay unchanged.

**Tests.** `test_devices_that_swap_their_paths_replace_nothing`.

**What remains.** A blank device that takes the path of one that has moved still counts as its replacement, until that
one registers.
