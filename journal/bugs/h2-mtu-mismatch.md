# H2: an MTU mismatch at one server froze its disks

**Found by** an independent test of deployments.

**Symptom.** Packets above 1,500 bytes to and from one server were dropped. It stayed `up`, and writes waited.

**Cause.** Each new connection completed its handshake, so `PathFinder::Search` took it for a working path. It then
stalled at its first write, and the search began again.

**Fix.** A ping can have padding, which its answer repeats. A direct or relayed connection replaces the present one only
after a ping of 10 KiB, and a candidate relay probes the server in the same way. Without such a path, the server becomes
unreachable for that gateway, and is bypassed. The leader's probes stay short, because they decide whether it runs.

**Cost.** New optional fields, which older nodes ignore: they test only the direction toward them. The first stall
lasted 3.3 s on real processes.

**Test.** `DegradedPathTest.ServerBehindAnMtuMismatchStaysBypassed`.
