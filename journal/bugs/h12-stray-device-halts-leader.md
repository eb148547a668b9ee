# H12: a device of an earlier installation halted the leader

Found by an independent test of the leader.

## How it showed

A trial cluster was erased and set up again with the same `petal.toml`. One server kept its device. Once it had run, the
healthy leader refused all work.

## Cause

`ServerSessions::Register` took any store's epoch and term as proof of a rollback. `StopLeadingIfSuperseded` had the
same mistake, and one unknown store made the registration of its whole server fail.

## Fix

At feature level 2 the state has a random installation ID, which each store records. Only a listed store, or one with
that ID, is a witness. Any other used store is omitted, keeps its data, and is reported as `device_unusable`.

A state without any store may have been lost, so a used device still halts it. That halt ends when a server with only
blank devices registers, or 10 s after the last attempt.

## Cost

New fields in the state, the store properties and the registration, which 0.4.0 ignores. A server of an earlier release
with such a device is refused whole, because it would advise formatting it.

## Tests

`StrayDeviceTest` and `InstallationTest` in `stray_device_test.cc`.
