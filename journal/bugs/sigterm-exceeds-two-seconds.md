# A server that was not bypassed exited 2.02 s after SIGTERM

**Found by** an independent test of the fix for [H4](h4-orderly-shutdown.md), with two servers and an absent owner.

**Cause.** The handover timeout was the whole 2 s that L5 allows.

**Fix.** It is 1.7 s. The server still waits, because it cannot know whether the leader postpones its bypass or is only late.

**Cost.** A slow handover or a peer's sync has 0.3 s less.

**Test.** `test_handover_timeout_leaves_time_to_exit_within_two_seconds`. It checks the logged timeout, because a loaded machine delays any exit.
