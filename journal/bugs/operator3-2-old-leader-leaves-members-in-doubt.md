# operator3-2: a leader of 0.5.0 left upgraded members in doubt

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 has it too.

**Symptom.** Both followers were upgraded from 0.5.0. When the old leader and one storage server died, at any later time, commands and restarted gateways waited for an operator.

**Cause.** The first start of a newer release finds no host memory, so the member is in doubt. A leader ends that by naming the member's boot, which 0.5.0 never does.

**Fix.** A voter that has caught up with a leader before 0.6.0 is proven, unless its host refutes it. That leader already serves with the member's vote and without any proof, so the doubt had protected no request under it.

**Cost.** An old image that has followed a leader of 0.5.0 is trusted afterwards, as it is in that release.

**Test.** `test_followers_replace_a_leader_of_0_5_0_beside_a_dead_server`.
