# operator3-3: a leader of 0.6.0 took a killed member for rebooted

**Found by** an independent tester (a model) of the operator's tools. The fix of [W70](w70-moved-member-returns-as-intact.md) caused it.

**Symptom.** During an upgrade from 0.6.0, every process was killed, and one machine with both roles stayed away. A member of 0.6.0 was elected and stayed unproven, so attached disks did not serve.

**Cause.** Every restart now sets `may_be_old_image`, and only a new field marks a matched member. 0.6.0 ignores that field.

**Fix.** A matched member omits `may_be_old_image` from its messages, and a receiver of this release derives it from the new field. So 0.6.0 counts the member as intact, as it does its own.

**Cost.** W70 remains while a member of 0.6.0 leads.

**Test.** `test_leader_of_0_6_0_counts_a_killed_member_as_intact`.
