# No black-box run checked the gateway's default settings

**Found by** the lead developer (a model), in a review of the tests.

**Symptom.** Since [W63](w63-proxy-delivers-abandoned-write.md), every recorded run set `nbd_multi_conn`, and `NbdLimits` had the opposite default of the gateway.

**Fix.** `run_local.py --single-connection` keeps the defaults. Its clients repeat their requests after a disconnection, and the stall limit covers all attempts together.
A disconnection is allowed only if the connection had an unanswered write, and another client has requested its bytes or has run on another gateway since the negotiation. `NbdLimits` has the gateway's default.

**What it found.** Beside a flood of reads, writes that had taken effect were repeated for up to 6 s, because the refusal of a later write [discarded their replies](late-1-slow-write-starves.md).
Those many unanswered writes also exhausted the linearizability search, which reported a violation in a valid history. It now first removes the unanswered writes whose data no read has returned. That changes no verdict of a complete search.

**Cost.** Two more runs of 45 s, beside the other integration tests.

**Tests.** `test_promises_hold_under_random_faults[default-settings]` and `[default-settings-connections]`; `test_checker.py` and `test_linearizability.py` for the checker.
