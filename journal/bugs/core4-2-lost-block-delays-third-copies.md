# core4-2: writes over a lost snapshot block delayed the third copies of other disks

**Found by** an independent tester (a model) of the core. 0.6.0 has it too.

**Symptom.** A snapshot holds four blocks without a reachable intact copy, and the guest keeps overwriting them. An intact three-copy disk is re-mirrored at under 1 MiB/s, instead of 30 or more.

**Cause.** Each such write reset the backoff of the block repairer, in case it had replaced the damaged record. The passes, ten a second, kept the lane of deltas active, which closes the window of all less urgent copies.

**Fix.** Only the first stored write of those blocks to each layer starts a pass. A later one can replace no record that the first has left. New damage starts that count again, and the periodic passes continue.

**What remains,** from reading the code. While a replica does not answer, each damaged segment has a pass every 2 s. About twenty such segments on one device would keep that lane active too.

**Test.** `LostBlockPacingTest`: 192 passes in 10 s without the fix. The tester's script now has every third copy within 9 s, as its controls do.
