# operator5-3: a device stayed in use after `server remove --device` had printed "Removed"

**Found by** an independent tester (a model) of the operator's tools.

## Writes after the removal of a drained device (fixed)

**Symptom.** The server wrote to the device for up to 0.46 s after the command had returned. A file that was blanked at once then had damaged superblocks.

**Cause.** The server answered `release_device` at once. It retires the store only after its next registration, and closes the device once that is idle.

**Fix.** `release_device` carries the UUIDs of the removed stores. While any thread has one of them open at that label, the answer is Unavailable, and the client repeats the command.
A healthy device counts as open until its file is closed. A failed one counts as closed once it refuses operations, because a hung operation may never end.
Waiting for every released device was rejected: a dead one with replicas stays open until they are copied, and the command must not wait for that.

**Cost.** The command returns later, by the time until the device is closed. The leader and the storage server must both run 0.7.0.

**A regression.** An independent tester (a model) of the fix hung a device only at its removal, which then never returned. Such a device now counts as closed after `device_timeout`.

**Still open,** from the same tester. Neither loses data, and no fix was tried.

- The removal of a server's last device can return a few milliseconds before it is closed. It ends the thread's session, and the leader awaits a reconnection only for a server with other stores.
- For a removed device that is still in `devices`, the command that `status` advises closes it, but exits with 1. Its repetition after the closed session finds no such device.

**Test.** `DeviceChangeTest.DrainedDeviceIsClosedWhenItsRemovalReturns`, `RemovalOfAHungDrainedDeviceReturns` and `RemovalReturnsIfTheDeviceHangsOnlyThen`.

## A device that is removed in its server's absence rejoins (open)

**Symptom.** A device that was not drained is removed while its server is paused or down. The command succeeds. The server returns with the device, which gets replicas again. No data is lost.

**Cause.** `release_device` reaches only connected threads, and no record remembers it. The store may return (`RemoveStore` with `may_return`), and its registration clears `is_replaced`.

**Considered, not implemented.** Refusing the store at its return would lose data if it has become the only copy. Refusing the command while the server is absent would
prevent the removal of a dead server's device. A fix needs a new durable mark that lets the store return, drains it and then releases it. That changes the global state, and was not attempted.

**Workaround.** Drain and remove the device once its server is up.

**Test.** `DeviceChangeTest.KnownBugDeviceThatIsRemovedWhileItsServerIsDownRejoins`.
