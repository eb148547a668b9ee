# A leader behind an MTU mismatch kept leading

**Found by.** An independent review of deployments, by reading.

**Symptom.** In the simulator, a leader whose connections stalled at the first long frame stayed in office.

**Cause.** Paxos heartbeats are short, and each new connection carried them again.

**Fix.** Each Paxos connection starts with a ping of 10 KiB, and repeats it every 5 s. A path that drops long packets
therefore carries no heartbeat either, and the other members elect a leader.

**Cost.** 4 KiB/s for each connection. A follower behind a mismatch counts as unreachable at once, not only from the
first long command.

**Tests.** `LeaderPathTest.LeaderBehindAnMtuMismatchIsReplaced`.
