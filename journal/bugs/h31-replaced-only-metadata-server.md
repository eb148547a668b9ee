# H31: gateways missed the replacement of the only metadata server

**Found by.** An independent test of the operators' commands.

**Symptom.** The old server was stopped right after `metadata-server replace`, and the gateways never found
the new one.

**Cause.** The leader sent the new address only after the replacement, at which it stops leading.

**Fix.** It first sends the address to every connected gateway, and waits up to 2 s for a ping behind that
update. The new leader contacts the storage servers itself.

**Cost.** A silent gateway delays the command by 2 s.

**Tests.** `AdminCompletionTest.GatewaysKnowTheReplacementOfTheOnlyMetadataServer`.

**A gateway that is cut off** from before the command until the old server stops knows no member. It was listed as needing a
restart, but the [tunnels](h17-restart-without-leader.md) have fixed that: a storage server carries it to the new leader.
`AdminCompletionTest.IsolatedGatewaysFindTheReplacementOfTheOnlyMetadataServer` passed without a further change, also for a
gateway without disks.
