# The checker required a copy on a drive that stores nothing

Seed 200960 reported a write with one copy, 100 ms after the second of two servers had taken its only drive offline. The
first guess was a race between that verdict and the gateway's own check of the server.

The verdict was right: the drive had been misdirecting every write for 4 s. The checker's list of unhealthy drives had
errors, hangs and zeros, but no silent faults, so it counted that server as a second one. It now omits a drive that loses or
misdirects *every* write. One that does so with a lower probability still counts, so a false verdict still fails a seed.
`MisdirectingDeviceTest` keeps the case.

Seed 200290 of the same run had another cause: a connection reset counted as proof of a failure. Its fix shifts the
seed's schedule at 32 s. With the fix switched on only just before the write, the trace is identical up to that write, which then waits for its
second copy. `SoleCopyTest.ConnectionResetDoesNotConfirmTheLeadersVerdict` keeps that race.
