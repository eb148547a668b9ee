# A gateway kept a very slow path to one server

**Found by** an independent test of the recent fixes. No release has it.

**Symptom.** With 200 kbit/s from a gateway to one server, a write of 1 MiB took 22 s. 0.4.0 used a relay within 0.5 s.

**Cause.** The fix of [H23](h23-slow-links.md) suspends the search for a relay while any byte is acknowledged. The
leader's own path is fast, so it does not bypass the server either.

**Fix.** During such a transfer, the gateway sends a ping of 63 KiB through a relay, and one on a new direct connection.
It switches if the direct one takes four times as long, twice in a row. Where the gateway's or the server's own link is
slow, the relay is no faster, and the transfer continues.

**Cost.** Up to two new connections for each comparison, at growing intervals. As in 0.4.0, the gateway returns to a
direct path that answers after 5 s, so the delay of a switch recurs for as long as the path is slow.

**Test.** `DegradedPathTest.RelayReplacesASlowPathToOneServer`.
